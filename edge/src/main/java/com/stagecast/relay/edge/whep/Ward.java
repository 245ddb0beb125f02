package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.webrtc.Connection;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Another server's player, on its standby. */
final class Ward implements Connection.Events {
    /** An owner that still wants this server asks again well within this. */
    private static final long WAIT_FOR_KEYS_NS = 2 * Player.ENLIST_AGAIN_NS + 5 * Timing.SECOND;

    /** Of its session. */
    final String name;

    private final Standby standby;
    private final StandbyCohort cohort;
    private final Connection connection;
    private @Nullable Track track;
    private byte[] pass = new byte[0];
    private BooleanSupplier removed = () -> false;
    private List<Address> ownersPath = List.of();
    private long expectedNs;
    private boolean ended;

    /** What it takes to become the player's owner. The addresses are those at which the former reached it. */
    record Estate(String name, Connection connection, Track track, byte[] pass, List<Address> formerPath) {}

    Ward(Standby standby, StandbyCohort cohort, IceCredentials credentials, String name) {
        this.name = name;
        this.standby = standby;
        this.cohort = cohort;
        connection = standby.port.share(credentials, this);
        // A browser that is answered here first sends its handshake here, where nobody would take it.
        connection.ice().hold();
    }

    long id() {
        return connection.ice().credentials().id();
    }

    /** There are addresses if the player has shaken hands already. */
    void onExpected(List<Address> addresses) {
        expectedNs = standby.env.nowNs();
        if (!addresses.isEmpty()) {
            connection.ice().release();
            connection.ice().seek(addresses);
            announceIfFound();
        }
    }

    @Override
    public void onCheck() {
        if (track == null && (connection.ice().isHeld() || connection.ice().path() != null)) {
            announce();
        }
    }

    @Override
    public void onPath() {
        if (track != null) {
            track.aim();
        }
        updatePatience();
        announce();
    }

    /** A browser reports to whichever server it prefers, and that need not be the one that sends. */
    @Override
    public void onPacket(Reader packet) {
        if (track != null
                && track.onPacket(packet)
                && !cohort.isSending()
                && packet.limit() <= Message.LONGEST_REPORT_BYTES) {
            cohort.link().send(Message.PASSED_ON.about(id()).raw(packet.array(), 0, packet.limit()));
        }
    }

    @Override
    public long onTend() {
        if (track != null) {
            return cohort.isSending() ? track.reportIfDue() : Long.MAX_VALUE;
        }
        if (standby.env.nowNs() - expectedNs > WAIT_FOR_KEYS_NS) {
            end();
        } else {
            announceIfFound();
        }
        return standby.env.nowNs();
    }

    /** Keys that were sent under an earlier claim are refused: indexes that were used under it are forgotten. */
    boolean onKeys(Reader in) {
        if (in.u64() != cohort.claim) {
            return false;
        }
        if (track == null) {
            long nowNs = standby.env.nowNs();
            Numbering numbering = cohort.stream.numbering;
            numbering.onGranted(in.u8(), in.u8());
            cohort.stream.follow(Cohort.Mark.read(in, nowNs));
            track = new Track(standby.env, connection, Format.read(in, nowNs), cohort.stream);
            pass = in.bytes();
            removed = standby.voice.local().removalOf(pass);
            ownersPath = in.list(Reader::address);
            cohort.stream.add(track);
            updatePatience();
            connection.ice().release();
        }
        return true;
    }

    /** It has no seat here for a removal to end, and its owner may be dead. */
    void endIfRemoved() {
        if (track != null && removed.getAsBoolean()) {
            track.report(true);
            end();
        }
    }

    void updatePatience() {
        if (track != null || connection.ice().path() != null) {
            connection.holdsKeys(track != null && cohort.isSending());
        }
    }

    /** Ends its time as a ward. Null if this server cannot send to the player, which is then forgotten. */
    @Nullable
    Estate comeOfAge() {
        if (track == null || connection.ice().path() == null) {
            end();
            return null;
        }
        ended = true;
        standby.remove(this, cohort);
        return new Estate(name, connection, track, pass, ownersPath);
    }

    @Override
    public void onLost() {
        if (!ended && track != null) {
            standby.outbox.send(cohort.owner, id(), Message.DROPPED, Message.DROPPED.about(id()));
        }
        end();
    }

    void end() {
        if (!ended) {
            ended = true;
            connection.close(false);
            if (track != null) {
                cohort.stream.remove(track);
            }
            standby.remove(this, cohort);
        }
    }

    private void announceIfFound() {
        if (connection.ice().path() != null) {
            announce();
        }
    }

    /** A server that is to stop before the owner only keeps the path open for its next run, and uses up no share. */
    private void announce() {
        if (track != null || connection.ice().isHeld() || standby.isWorthAShare(cohort.owner)) {
            cohort.link().send(Message.SEEN.about(id()).u64(cohort.claim).list(connection.paths(), Writer::address));
        }
    }
}
