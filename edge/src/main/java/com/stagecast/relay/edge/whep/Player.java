package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.dtls.SrtpKeys;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.edge.webrtc.Connection;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.media.voice.local.SeatEvents;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A seated WHEP listener, on the server that it called or on the standby that has taken it over. */
final class Player implements Session, Connection.Events {
    /**
     * A browser stops checking other paths once one answers. So ours answers only when the standby has been checked
     * too, or this long after its first check, for clients that try just the first address.
     */
    private static final long WAIT_FOR_STANDBY_NS = 400 * Timing.MS;

    /** A client that reconnects while it still hears audio needs the old connection until the new one plays. */
    private static final long LINGER_NS = AdmissionQueue.DEADLINE_NS + 2 * Timing.SECOND;

    /** How often a standby that lacks the keys is asked to look for the player. */
    static final long ENLIST_AGAIN_NS = 5 * Timing.SECOND;

    private final Playback playback;
    private final OwnedCohort cohort;
    private final Client client;
    private final Connection connection;
    private final int payloadType;
    private final OptionalInt redType;
    private Admission admission;
    private @Nullable Track track;
    private List<Address> standbysPath = List.of();
    private long enlistAtNs;
    private long doubtedNs = Long.MAX_VALUE;
    private boolean hasSharedKeys;
    private @Nullable Long standbyClaim;
    private boolean standbyHasKeys;
    private boolean hasChecked;
    private boolean mustLeave;
    private boolean wasGivenUp; // by its standby
    private boolean wasAskedToMove;
    private OptionalInt firstOffset = OptionalInt.empty();
    private boolean ended;

    /** What the voice server gave this listener. The pass resumes the seat on the standby. */
    record Admission(LocalListeners.Handle seat, long room, String participant, byte[] pass) {}

    Player(Playback playback, OwnedCohort cohort, Admission admission, Description offer, Client client) {
        this.playback = playback;
        this.cohort = cohort;
        this.admission = admission;
        this.client = client;
        payloadType = offer.payloadType();
        redType = offer.redType();
        connection = playback.port.accept(offer, this);
    }

    /** Carries on as the owner of what was a ward. */
    Player(Playback playback, OwnedCohort cohort, Admission admission, Ward.Estate estate) {
        this.playback = playback;
        this.cohort = cohort;
        this.admission = admission;
        connection = estate.connection();
        client = playback.resources.inherit(
                estate.name(), connection.ice().credentials().remoteFragment());
        track = estate.track();
        payloadType = track.format.payloadType();
        redType = track.format.redType();
        standbysPath = estate.formerPath();
        hasSharedKeys = true;
        connection.handTo(this);
    }

    long id() {
        return connection.ice().credentials().id();
    }

    void start(Description offer, Node self) {
        firstOffset = cohort.stream.offset();
        Node standby = cohort.standby;
        List<Node> servers = standby == null ? List.of(self) : List.of(self, standby);
        client.onOpened(this, playback.port.answer(offer, connection, servers, OptionalInt.of(Track.SSRC)));
        if (standby != null) { // only now has it a name
            expect(List.of());
            connection.ice().hold();
        }
    }

    /** Starts one that was a ward. */
    void carryOn() {
        client.onOpened(this, "");
    }

    void onSeenByStandby(long claim, List<Address> itsPath) {
        standbysPath = itsPath.isEmpty() ? standbysPath : itsPath;
        connection.ice().release();
        if (cohort.onClaim(claim) && !standbyHasKeys) {
            standbyClaim = claim;
            shareKeys();
        }
    }

    boolean hasSharedKeys() {
        return hasSharedKeys;
    }

    /** The standby may have forgotten this player. */
    void doubtStandby() {
        doubtedNs = standbyHasKeys ? playback.env.nowNs() : doubtedNs;
        standbyHasKeys = false;
        enlistAtNs = 0;
    }

    /** Not for a stock player that never reached its standby, and so may take no audio from there. */
    boolean isDueToEnlist() {
        return !standbyHasKeys
                && playback.env.nowNs() >= enlistAtNs
                && (hasSharedKeys || (track != null && playback.resources.isFollowed(this)));
    }

    /** Behind some NATs the player has another address for each server. */
    void enlist() {
        enlistAtNs = playback.env.nowNs() + ENLIST_AGAIN_NS;
        List<Address> addresses = Stream.concat(standbysPath.stream(), connection.paths().stream())
                .distinct()
                .toList();
        if (!addresses.isEmpty()) {
            expect(addresses);
        }
    }

    /** The standby that had this claim now seats those whose keys it was given. */
    void onTaken(long claim) {
        if (track != null && standbyClaim != null && standbyClaim == claim) {
            onLost();
        } else {
            doubtStandby();
            wasGivenUp = true;
        }
    }

    void onMove() {
        mustLeave = true;
    }

    void onDroppedByStandby() {
        standbyHasKeys = false;
        standbyClaim = null;
        wasGivenUp = true;
    }

    void onStandbyHasKeys() {
        standbyHasKeys = true;
        doubtedNs = Long.MAX_VALUE;
    }

    @Override
    public void onCheck() {
        if (!hasChecked) {
            hasChecked = true;
            playback.timers.after(WAIT_FOR_STANDBY_NS, connection.ice()::release);
        }
    }

    @Override
    public void onPath() {
        if (track != null) {
            track.aim();
        }
    }

    @Override
    public void onKeys(SrtpKeys keys) {
        Format format = new Format(keys, payloadType, redType, cohort.stream.numbering.passed(), playback.env.nowNs());
        track = new Track(playback.env, connection, format, cohort.stream);
        cohort.stream.skipToNewestIfIdle();
        cohort.stream.add(track);
        shareKeys();
        admission.seat().takeUp();
        if (!cohort.stream.offset().equals(firstOffset)) {
            client.onChanged(); // A browser that moves here needs it to place the first packet.
        }
    }

    @Override
    public void onPacket(Reader packet) {
        if (track != null && track.onPacket(packet)) {
            admission.seat().setStrained(track.isStrained());
        }
    }

    @Override
    public long onTend() {
        return track == null ? Long.MAX_VALUE : track.reportIfDue();
    }

    @Override
    public Status status() {
        boolean hasStandby = standbyHasKeys && cohort.hasLiveStandby();
        wasAskedToMove = needsAnotherStandby() && (wasAskedToMove || playback.tryAskToMove());
        Move move = mustLeave ? Move.SOON : wasAskedToMove ? Move.NOW : Move.NO;
        return Status.ofListener(
                admission.room(),
                admission.participant(),
                cohort.ageNs(),
                hasStandby,
                move,
                track == null ? 0 : track.packets(),
                cohort.stream.offset());
    }

    /** A connection cannot be given another standby. One that failed before it was reached is not worth waiting for. */
    private boolean needsAnotherStandby() {
        return wasGivenUp
                || playback.env.nowNs() - Standby.LONGEST_STALL_NS >= doubtedNs
                || cohort.hasWaitedForStandby()
                || (standbyClaim == null && cohort.hasLostStandby());
    }

    @Override
    public void renew(Renewed done) {
        admission.seat().renew(receipt -> done.accept(receipt, new byte[0]));
    }

    @Override
    public Signals.@Nullable Answer signal(Signals signals) {
        return admission.seat().signal(signals);
    }

    @Override
    public Rtp rtp() {
        return cohort.stream.rtp("");
    }

    @Override
    public List<String> standbys() {
        return cohort.standby == null ? List.of() : List.of(cohort.standby.name());
    }

    @Override
    public void close() {
        end(null, true);
    }

    @Override
    public void onLost() {
        end(null, false);
    }

    void onSeatEnded(Reason reason) {
        if (reason == Reason.REPLACED) {
            linger(LINGER_NS, () -> end(reason, false));
        } else if (reason == Reason.DRAINING && standbyHasKeys) {
            linger(2 * Standby.LONGEST_STALL_NS, this::askForSeatAgain);
        } else {
            end(reason, true);
        }
    }

    private void linger(long forNs, Runnable then) {
        if (!ended) {
            cohort.onSeatless(this, admission.pass());
            playback.timers.after(forNs, then);
        }
    }

    /** Its standby has not taken it, perhaps because the drain has been cancelled or prolonged since its deadline. */
    private void askForSeatAgain() {
        if (!ended) {
            LocalListeners.Handle seat = playback.resume(admission.pass(), new Return());
            admission = new Admission(seat, admission.room(), admission.participant(), admission.pass());
        }
    }

    void end(@Nullable Reason reason, boolean tellBrowser) {
        if (ended) {
            return;
        }
        ended = true;
        if (track != null && tellBrowser) {
            track.report(true);
        }
        connection.close(tellBrowser);
        admission.seat().close();
        if (track != null) {
            cohort.stream.remove(track);
        }
        tellStandby(Message.ENDED, Message.ENDED.about(id()));
        playback.remove(this, cohort);
        client.onEnded(reason, 0);
    }

    boolean isBackedBy(String node) {
        return cohort.standby != null && cohort.standby.name().equals(node);
    }

    private void expect(List<Address> addresses) {
        Writer message = cohort.stream.terms.write(Message.EXPECT.about(id()));
        connection.ice().credentials().write(message);
        message.text(playback.resources.nameOf(this));
        tellStandby(Message.EXPECT, message.list(addresses, Writer::address));
    }

    private void shareKeys() {
        if (track != null && standbyClaim != null && cohort.isClaim(standbyClaim)) {
            Numbering numbering = cohort.stream.numbering;
            numbering.beginSharing();
            hasSharedKeys = true;
            enlistAtNs = playback.env.nowNs() + ENLIST_AGAIN_NS;
            Writer message = Message.KEYS.about(id()).u64(standbyClaim);
            cohort.writeMark(message.u8(numbering.othersShare()).u8(numbering.ownShare()));
            track.format.write(message, playback.env.nowNs());
            tellStandby(Message.KEYS, message.bytes(admission.pass()).list(connection.paths(), Writer::address));
        }
    }

    private void tellStandby(Message kind, Writer message) {
        if (cohort.standby != null) {
            playback.outbox.send(cohort.standby.name(), id(), kind, message);
        }
    }

    private final class Return implements SeatEvents {
        private boolean seated;

        @Override
        public void onSeated(long room, String participant, byte[] pass) {
            seated = true;
            cohort.onSeatedAgain(Player.this);
        }

        @Override
        public void onEnded(Reason reason, int retryMs) {
            if (seated) {
                onSeatEnded(reason);
            } else {
                end(reason, false);
            }
        }

        @Override
        public void onSurvey() {
            client.onSurvey();
        }

        @Override
        public void onMove(boolean leaveCell) {
            Player.this.onMove();
        }
    }
}
