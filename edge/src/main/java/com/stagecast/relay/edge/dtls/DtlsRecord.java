package com.stagecast.relay.edge.dtls;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * A record of DTLS 1.2 (RFC 6347, 4.1).
 *
 * @param number the epoch in its top 16 bits, and the sequence number below
 */
record DtlsRecord(int type, int version, long number, byte[] body) {
    static final int ALERT = 21;
    static final int HANDSHAKE = 22;
    static final int DTLS_1_2 = 0xfefd;

    /** The number of the first record that is encrypted. */
    static final long EPOCH_1 = 1L << 48;

    /** What the record of a first hello may say. */
    private static final int DTLS_1_0 = 0xfeff;

    /** None unless the datagram holds whole records of a version that we speak, and nothing else. */
    static List<DtlsRecord> allIn(byte[] datagram) {
        List<DtlsRecord> records = new ArrayList<>();
        try {
            for (Reader in = new Reader(datagram); in.remaining() > 0; ) {
                DtlsRecord record = new DtlsRecord(in.u8(), in.u16(), in.u64(), in.raw(in.u16()));
                if (record.version != DTLS_1_2 && record.version != DTLS_1_0) {
                    return List.of();
                }
                records.add(record);
            }
            return records;
        } catch (MalformedException e) {
            return List.of();
        }
    }

    boolean isOfEpoch1() {
        return number >>> 48 == 1;
    }

    DtlsRecord numbered(long next) {
        return new DtlsRecord(type, version, next, body);
    }

    DtlsRecord withBody(byte[] other) {
        return new DtlsRecord(type, version, number, other);
    }

    void write(Writer out) {
        out.u8(type).u16(version).u64(number).u16(body.length).raw(body);
    }
}
