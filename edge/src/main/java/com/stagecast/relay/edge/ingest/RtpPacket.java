package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.MalformedException;

/** An RTP packet in the clear, when it came, and the {@linkplain Track#level(int) level} that it states. */
record RtpPacket(RtpHeader header, byte[] payload, long arrivalNs, int level) {
    RtpPacket(RtpHeader header, byte[] payload, long arrivalNs) {
        this(header, payload, arrivalNs, Track.NO_LEVEL);
    }

    /** How long the payload lasts if it is read as Opus, or 0 if it cannot be. */
    int durationUs() {
        try {
            return Opus.durationUs(payload);
        } catch (MalformedException e) {
            return 0;
        }
    }

    /** By how many its sequence number is above another's, which may be a negative number. */
    int numbersAfter(RtpPacket other) {
        return (short) (header.sequence() - other.header.sequence());
    }

    /** How much later than another it starts, going by their timestamps. */
    long afterNs(RtpPacket other) {
        return Opus.microsecondsOf(header.timestamp() - other.header.timestamp()) * 1000;
    }
}
