package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.rtp.Reports;
import com.stagecast.relay.edge.webrtc.Connection;
import com.stagecast.relay.media.voice.LocalListeners;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/** Another server's player, on its standby. */
final class Ward implements Connection.Events, LocalListeners.Events {
    private final Standby standby;
    private final StandbyCohort cohort;
    private final Connection connection;
    private @Nullable Track track;
    private byte[] pass = new byte[0];
    private LocalListeners.@Nullable Handle seat;
    private boolean ended;

    Ward(Standby standby, StandbyCohort cohort, IceCredentials credentials) {
        this.standby = standby;
        this.cohort = cohort;
        connection = standby.port.share(credentials, this);
        // A browser that is answered here first sends its handshake here, where nobody would take it.
        connection.ice().hold();
    }

    long id() {
        return connection.ice().credentials().id();
    }

    @Override
    public void onCheck() {
        if (track == null) {
            cohort.owner.send(Message.SEEN.about(id()).u64(cohort.claim));
        }
    }

    @Override
    public void onPacket(Reader packet) {
        if (track != null) {
            track.onPacket(packet);
        }
    }

    @Override
    public long onTend() {
        return track != null && cohort.isSending() ? track.reportIfDue() : Long.MAX_VALUE;
    }

    /** Keys that were sent under an earlier claim are refused: indexes that were used under it are forgotten. */
    boolean onKeys(Reader in) {
        if (in.u64() != cohort.claim) {
            return false;
        }
        if (track == null) {
            cohort.stream.follow(Cohort.Mark.read(in, standby.env.nowNs()));
            track = new Track(standby.env, connection, Format.read(in), Reports.Share.ODD);
            pass = in.bytes();
            cohort.stream.tracks.add(track);
            updatePatience();
            connection.ice().release();
        }
        return true;
    }

    boolean onEndedByOwner() {
        if (!cohort.isTakenForGood()) {
            end();
        }
        return true;
    }

    void updatePatience() {
        if (track != null) {
            connection.holdsKeys(cohort.isSending());
        }
    }

    void resumeSeat() {
        if (track == null || connection.ice().path() == null) {
            onLost();
        } else {
            seat = standby.voice.local().resume(pass, this);
        }
    }

    @Override
    public void onSeated(long room, String participant, byte[] newPass) {
        standby.env.counters().get("whep_adopted_total").increment();
    }

    @Override
    public void onEnded(Reason reason, int retryMs) {
        onLost();
    }

    @Override
    public void onLost() {
        if (!ended && track != null && !cohort.isTakenForGood()) {
            standby.outbox.send(cohort.owner.node(), id(), Message.DROPPED, Message.DROPPED.about(id()));
        }
        end();
    }

    private void end() {
        if (!ended) {
            ended = true;
            connection.close(false);
            if (seat != null) {
                seat.close();
            }
            if (track != null) {
                cohort.stream.tracks.remove(track);
            }
            standby.remove(this, cohort);
        }
    }
}
