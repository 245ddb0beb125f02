package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.rtp.Srtp;
import com.stagecast.relay.edge.rtp.SrtpKey;
import com.stagecast.relay.edge.webrtc.Connection;
import com.stagecast.relay.protocol.wire.Writer;

/** The sending end of one player's audio. */
final class Track {
    /** Each player has a key of its own, so all can have one source identifier. */
    static final int SSRC = 0x53746167;

    private final Connection connection;
    private final Srtp srtp;
    private final int payloadType;
    private final long base;

    /** A player takes its first packet to have a rollover count of 0, so its indexes count from {@code base}. */
    Track(Connection connection, SrtpKey key, int payloadType, long base) {
        this.connection = connection;
        this.srtp = new Srtp(key);
        this.payloadType = payloadType;
        this.base = base;
    }

    boolean send(Writer scratch, long cohortIndex, Timeline place, byte[] payload) {
        long index = cohortIndex - base;
        new RtpHeader(false, place.afterSilence(), payloadType, (int) index, place.timestamp(), SSRC)
                .write(scratch.clear());
        srtp.seal(scratch, payload, index);
        return connection.send(scratch);
    }
}
