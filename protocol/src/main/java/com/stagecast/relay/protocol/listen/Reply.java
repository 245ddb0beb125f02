package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/** What a voice server says on a listener's session. Audio has datagrams of its own: see {@link AudioCipher}. */
public sealed interface Reply {
    /**
     * Accepts a hello.
     *
     * @param helloUs the server's clock just after the hello arrived
     * @param joined null if the hello showed a ticket
     */
    record Welcome(long helloUs, AudioKeys keys, @Nullable Joined joined, Advice advice) implements Reply {
        @Override
        public Writer write(Writer out) {
            keys.write(out.u8(1).varint(helloUs));
            out.bool(joined != null);
            if (joined != null) {
                joined.ticket.write(out.varint(joined.generation).bytes(joined.receipt));
            }
            return advice.write(out);
        }
    }

    /** The acknowledgement of a join, which its cell's directory has committed. */
    record Joined(long generation, byte[] receipt, Ticket ticket) {}

    /**
     * Answers a ping.
     *
     * @param onPanel whether the listener is to report each change of its strain at once
     * @param signals only if the ping had some
     */
    record Pong(long askedNs, long serverUs, boolean onPanel, Advice advice, Signals.@Nullable Answer signals)
            implements Reply {
        public Pong(long askedNs, long serverUs, boolean onPanel, Advice advice) {
            this(askedNs, serverUs, onPanel, advice, null);
        }

        @Override
        public Writer write(Writer out) {
            advice.write(out.u8(2).varint(askedNs).varint(serverUs).bool(onPanel));
            return signals == null ? out : signals.write(out);
        }
    }

    /**
     * Names other servers of the cell. It ends a welcome and a pong, and is a message by itself if it names a standby.
     *
     * @param standby the one to keep a warm session with from now on, or null if the listener has the right one
     * @param spare the one to dial once the standby is used or fails, on a third machine if there is one
     */
    record Advice(@Nullable Neighbour standby, @Nullable Neighbour spare) implements Reply {
        public static final Advice NONE = new Advice(null, null);

        @Override
        public Writer write(Writer out) {
            return Neighbour.write(Neighbour.write(out, standby), spare);
        }

        private static Advice read(Reader in) {
            return new Advice(Neighbour.readOptional(in), Neighbour.readOptional(in));
        }
    }

    /** Another server, with a {@link com.stagecast.relay.protocol.secure.Voucher} for the listener's address, or an empty one. */
    record Neighbour(String name, Address address, byte[] voucher) {
        private static Writer write(Writer out, @Nullable Neighbour it) {
            return it == null
                    ? out.u8(0)
                    : out.u8(3).text(it.name).address(it.address).bytes(it.voucher);
        }

        private static @Nullable Neighbour readOptional(Reader in) {
            return in.bool() ? read(in) : null;
        }

        private static Neighbour read(Reader in) {
            return new Neighbour(in.text(), in.address(), in.bytes());
        }
    }

    /** Asks the listener to find a seat on another server, or in another cell. Audio goes on meanwhile. */
    record Move(boolean leaveCell) implements Reply {
        @Override
        public Writer write(Writer out) {
            return out.u8(4).bool(leaveCell);
        }
    }

    /** Sent to an address that a request came from, but that has not proved that it can answer. */
    record Challenge(long nonce) implements Reply {
        /** A shorter request draws none, so that the answer never amplifies. */
        public static final int BYTES = 1 + Long.BYTES;

        @Override
        public Writer write(Writer out) {
            return out.u8(5).u64(nonce);
        }
    }

    /** Refuses a hello, or ends a session. The listener holds no seat here, and stays away for the given time. */
    record End(Reason reason, int retryMs) implements Reply {
        @Override
        public Writer write(Writer out) {
            return out.u8(6).choice(reason).u16(retryMs);
        }
    }

    /** Answers a repeated hello while its join is still being committed. */
    record Pending() implements Reply {
        @Override
        public Writer write(Writer out) {
            return out.u8(7);
        }
    }

    /** Answers {@link Request.Renew} with a receipt and a ticket that replace the last ones. */
    record Renewed(byte[] receipt, Ticket ticket) implements Reply {
        @Override
        public Writer write(Writer out) {
            ticket.write(out.u8(8).bytes(receipt));
            return out;
        }
    }

    /**
     * The grant of the room's newest frame, or a later one, and whose it is.
     *
     * @param participant empty if the floor is free
     * @param spreadMs over how long the room's listeners are to spread their questions at the next grant
     */
    record Speaker(long grant, String participant, int spreadMs) implements Reply {
        @Override
        public Writer write(Writer out) {
            return out.u8(9).varint(grant).text(participant).varint(spreadMs);
        }
    }

    /** Asks for a {@link Request.Report}. It goes only to listeners whose pings say {@link Request#COMPACT}. */
    record Survey() implements Reply {
        @Override
        public Writer write(Writer out) {
            return out.u8(20);
        }
    }

    Writer write(Writer out);

    static Reply read(Reader in) {
        return switch (in.u8()) {
            case 1 ->
                new Welcome(
                        in.varint(),
                        AudioKeys.read(in),
                        in.bool() ? new Joined(in.varint(), in.bytes(), Ticket.read(in)) : null,
                        Advice.read(in));
            case 2 ->
                new Pong(
                        in.varint(),
                        in.varint(),
                        in.bool(),
                        Advice.read(in),
                        in.remaining() == 0 ? null : Signals.Answer.read(in));
            case 3 -> new Advice(Neighbour.read(in), Neighbour.readOptional(in));
            case 4 -> new Move(in.bool());
            case 5 -> new Challenge(in.u64());
            case 6 -> new End(in.choice(Reason.values()), in.u16());
            case 7 -> new Pending();
            case 8 -> new Renewed(in.bytes(), Ticket.read(in));
            case 9 -> new Speaker(in.varint(), in.text(), in.count());
            case 20 -> new Survey();
            default -> throw new MalformedException("unknown reply of a voice server");
        };
    }
}
