package com.stagecast.relay.media.voice.credential;

import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * Who was admitted to which room. It is what a ticket holds, so any server of the cell can seat its bearer unaided.
 *
 * @param generation of the assignment that the directory committed, or 0 until it has
 * @param issuedAtMs the date by which removals judge it
 * @param token the digest of the token that was shown, which receipts name
 */
public record Pass(long room, String participant, long generation, long issuedAtMs, long token) {
    public Seat.At assignment() {
        return new Seat(room, participant).at(generation);
    }

    /** Whether both come from one join. */
    public boolean isLike(Pass other) {
        return assignment().equals(other.assignment()) && token == other.token;
    }

    public boolean isCanary() {
        return participant.equals(CanaryState.PARTICIPANT);
    }

    public byte[] toBytes() {
        return new Writer()
                .varint(room)
                .text(participant)
                .varint(generation)
                .u64(issuedAtMs)
                .u64(token)
                .toBytes();
    }

    public static Pass read(byte[] bytes) {
        Reader in = new Reader(bytes);
        return new Pass(in.varint(), in.text(), in.varint(), in.u64(), in.u64());
    }
}
