package com.stagecast.relay.protocol.door;

import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A voice server's word that its wall clock has reached a time. That stays true, so a copy that is replayed or held up
 * only makes frames look older, and one signature serves everybody who asks in that moment.
 *
 * <pre>
 * TIME_QUERY | nonce (8) | zeros, to 400 bytes
 * TIME       | nonce (8) | Unix time in ms (8) | certificate | signature of that time (64)
 * </pre>
 */
public record SignedTime(long wallMs, Certificate signer, byte[] signature) {
    private static final String PURPOSE = "time of day";

    public static Writer query(Writer out, long nonce) {
        return out.clear().u8(Datagram.TIME_QUERY).u64(nonce).padTo(Locate.BYTES);
    }

    /** No answer is longer than a query, so a server amplifies nothing. */
    public static void checkQuery(Reader in) {
        if (in.limit() < Locate.BYTES) {
            throw new MalformedException("a query for the time is not padded");
        }
    }

    public static SignedTime sign(Identity server, long wallMs) {
        return new SignedTime(wallMs, server.certificate(), server.key().sign(PURPOSE, body(wallMs)));
    }

    public boolean isAcceptedBy(Trust trust) {
        return trust.accepts(signer, PURPOSE, body(wallMs), signature);
    }

    public Writer write(Writer out, long nonce) {
        signer.write(out.clear().u8(Datagram.TIME).u64(nonce).u64(wallMs));
        return out.raw(signature);
    }

    /** Reads one past its type and nonce. */
    public static SignedTime read(Reader in) {
        return new SignedTime(in.u64(), Certificate.read(in), in.raw(SigningKey.SIGNATURE_BYTES));
    }

    private static byte[] body(long wallMs) {
        return new Writer().u64(wallMs).toBytes();
    }
}
