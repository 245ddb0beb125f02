package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.dtls.SrtpKeys;
import com.stagecast.relay.edge.rtp.Reports;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.edge.webrtc.Connection;
import com.stagecast.relay.media.voice.LocalListeners;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A seated WHEP listener, on the server that it called. */
final class Player implements Session, Connection.Events {
    /**
     * A browser stops checking other paths once one answers. So ours answers only when the standby has been checked
     * too, or this long after its first check, for clients that try just the first address.
     */
    private static final long WAIT_FOR_STANDBY_NS = 400 * Timing.MS;

    /** A client that reconnects while it still hears audio needs the old connection until the new one plays. */
    private static final long LINGER_NS = JoinPace.LONGEST_WAIT_NS + 2 * Timing.SECOND;

    private final Playback playback;
    private final OwnedCohort cohort;
    private final Admission admission;
    private final Client client;
    private final Connection connection;
    private final int payloadType;
    private final OptionalInt redType;
    private @Nullable Keyed keyed;
    private @Nullable Long standbyClaim;
    private boolean standbyHasKeys;
    private boolean hasChecked;
    private boolean mustMove;
    private boolean ended;

    /** What the voice server gave this listener. The pass resumes the seat on the standby. */
    record Admission(LocalListeners.Handle seat, long room, String participant, byte[] pass) {}

    private record Keyed(Format format, Track track) {}

    Player(Playback playback, OwnedCohort cohort, Admission admission, Description offer, Client client) {
        this.playback = playback;
        this.cohort = cohort;
        this.admission = admission;
        this.client = client;
        payloadType = offer.payloadType();
        redType = offer.redType();
        connection = playback.port.accept(offer, this);
    }

    long id() {
        return connection.ice().credentials().id();
    }

    void start(Description offer, Address self) {
        Node standby = cohort.standby;
        if (standby != null) {
            Writer expect = cohort.terms.write(Message.EXPECT.about(id()));
            connection.ice().credentials().write(expect);
            playback.outbox.send(standby.name(), id(), Message.EXPECT, expect);
            connection.ice().hold();
        }
        List<Address> servers = standby == null ? List.of(self) : List.of(self, standby.address());
        client.onOpened(this, playback.port.answer(offer, connection, servers, OptionalInt.of(Track.SSRC)));
    }

    void onSeenByStandby(long claim) {
        if (standbyClaim == null) {
            standbyClaim = claim;
            cohort.onClaim(claim);
            connection.ice().release();
            shareKeys();
        }
    }

    void onMove() {
        mustMove = true;
    }

    void onDroppedByStandby() {
        standbyHasKeys = false;
        mustMove = true;
    }

    void onStandbyHasKeys() {
        standbyHasKeys = true;
    }

    @Override
    public void onCheck() {
        if (!hasChecked) {
            hasChecked = true;
            playback.timers.after(WAIT_FOR_STANDBY_NS, connection.ice()::release);
        }
    }

    @Override
    public void onKeys(SrtpKeys keys) {
        Format format = new Format(keys, payloadType, redType, cohort.stream.numbering.passed());
        keyed = new Keyed(format, new Track(playback.env, connection, format, Reports.Share.EVEN));
        cohort.stream.tracks.add(keyed.track());
        shareKeys();
        admission.seat().takeUp();
    }

    @Override
    public void onPacket(Reader packet) {
        if (keyed != null) {
            keyed.track().onPacket(packet);
        }
    }

    @Override
    public long onTend() {
        return keyed == null ? Long.MAX_VALUE : keyed.track().reportIfDue();
    }

    @Override
    public Status status() {
        boolean hasStandby = standbyHasKeys && cohort.hasLiveStandby();
        // A connection cannot be given another standby, even if its own was dead before it had the keys.
        boolean lostStandby = cohort.standby != null && !cohort.hasLiveStandby();
        boolean move = mustMove || lostStandby || cohort.couldHaveBetterStandby();
        return Status.ofListener(admission.room(), admission.participant(), cohort.ageNs(), hasStandby, move);
    }

    @Override
    public void renew(Renewed done) {
        admission.seat().renew(receipt -> done.accept(receipt, new byte[0]));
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
            playback.timers.after(LINGER_NS, () -> end(reason, false));
        } else if (reason == Reason.DRAINING && standbyHasKeys) {
            playback.timers.after(2 * Standby.TAKE_FOR_GOOD_NS, () -> end(reason, false));
        } else {
            end(reason, true);
        }
    }

    void end(@Nullable Reason reason, boolean tellBrowser) {
        if (ended) {
            return;
        }
        ended = true;
        if (keyed != null && tellBrowser) {
            keyed.track().report(true);
        }
        connection.close(tellBrowser);
        admission.seat().close();
        if (keyed != null) {
            cohort.stream.tracks.remove(keyed.track());
        }
        if (cohort.standby != null) {
            playback.outbox.send(cohort.standby.name(), id(), Message.ENDED, Message.ENDED.about(id()));
        }
        playback.remove(this, cohort);
        client.onEnded(reason, 0);
    }

    boolean isBackedBy(String node) {
        return cohort.standby != null && cohort.standby.name().equals(node);
    }

    private void shareKeys() {
        if (keyed != null && standbyClaim != null && cohort.standby != null) {
            Writer message = cohort.writeMark(Message.KEYS.about(id()).u64(standbyClaim));
            keyed.format().write(message);
            message.bytes(admission.pass());
            playback.outbox.send(cohort.standby.name(), id(), Message.KEYS, message);
        }
    }
}
