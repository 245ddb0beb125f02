package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** What a listener says on its session with a voice server. Any of it may be lost, and is safe to repeat. */
public sealed interface Request {
    /** How long a session lasts after its last {@link Ping}. */
    int LEASE_MS = 7000;

    /** How long a standby plays after a {@link Cover}. */
    int COVER_MS = 1000;

    /**
     * Renews the lease, asks the time, and states what the listener wants of this server.
     *
     * @param askedNs the listener's clock, which the server only echoes
     * @param wantsSeat whether this is to be its server, rather than its standby
     * @param wantsRepeats whether each datagram should also carry the frames before it
     * @param standby the name of its standby, or empty if it needs one
     * @param avoid the name of a server that has just failed it, or empty
     * @param queuedMs how much longer than the quickest its last audio took
     * @param missed as in {@link Resend}; a client may leave out both this and {@code queuedMs}
     */
    record Ping(
            long askedNs,
            boolean wantsSeat,
            boolean wantsRepeats,
            String standby,
            String avoid,
            int queuedMs,
            int missed)
            implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(1)
                    .varint(askedNs)
                    .bool(wantsSeat)
                    .bool(wantsRepeats)
                    .text(standby)
                    .text(avoid)
                    .varint(queuedMs)
                    .varint(missed);
        }
    }

    /**
     * Asks for the frames after one mark, up to and with another.
     *
     * @param missed how many of the frames that this session was sent never came, in all
     */
    record Resend(Mark after, Mark upTo, int missed) implements Request {
        @Override
        public Writer write(Writer out) {
            return upTo.write(after.write(out.u8(2))).varint(missed);
        }
    }

    /** Asks a standby for the frames after a mark, and to play on for {@link #COVER_MS}. No seat moves. */
    record Cover(Mark after) implements Request {
        @Override
        public Writer write(Writer out) {
            return after.write(out.u8(3));
        }
    }

    /** Ends a cover early. */
    record Rest() implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(4);
        }
    }

    /** Echoes a {@link Reply.Challenge} from the address that it was sent to. */
    record Proof(long nonce) implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(5).u64(nonce);
        }
    }

    /** Ends the session. */
    record Leave() implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(6);
        }
    }

    /** Asks its server for a {@link Reply.Renewed}. */
    record Renew() implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(7);
        }
    }

    /** Shows a standby the sealed part of a renewed ticket. Its session lasts only as long as the newest that it saw. */
    record Show(byte[] ticket) implements Request {
        @Override
        public Writer write(Writer out) {
            return out.u8(8).bytes(ticket);
        }
    }

    Writer write(Writer out);

    static Request read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Ping(in.varint(), in.bool(), in.bool(), in.text(), in.text(), optional(in), optional(in));
            case 2 -> new Resend(Mark.read(in), Mark.read(in), in.count());
            case 3 -> new Cover(Mark.read(in));
            case 4 -> new Rest();
            case 5 -> new Proof(in.u64());
            case 6 -> new Leave();
            case 7 -> new Renew();
            case 8 -> new Show(in.bytes());
            default -> throw new MalformedException("unknown request of a listener");
        };
    }

    private static int optional(Reader in) {
        return in.remaining() == 0 ? 0 : in.count();
    }
}
