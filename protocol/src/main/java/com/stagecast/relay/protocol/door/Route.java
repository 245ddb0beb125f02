package com.stagecast.relay.protocol.door;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A door's answer to a {@link Locate}. It is only a hint, and unsigned: the handshake that follows proves the node.
 *
 * <pre>ROUTE | nonce (8) | version | kind | the fields of that kind</pre>
 */
public sealed interface Route {
    int MAX_SERVERS = 3;
    int MAX_CELLS = 6;
    int MAX_DOORS_PER_CELL = 4;
    int MAX_DOORS_FOR_A_SPEAKER = 12;

    /** One door is not believed for longer than this. */
    int LONGEST_WAIT_MS = 5000;

    /** A cell that may have a seat, and some of its voice servers to ask. */
    record Referral(String cell, List<Address> doors) {}

    /**
     * For a listener. A door speaks for its own cell only, since it cannot see into the others.
     *
     * @param servers live servers of the door's cell with a seat, best first; empty if there is a refusal
     * @param referrals the cells to try, in order, which may include the door's own
     * @param waitMs 0, or else the servers are flooded with joins, and the client should ask again after this long
     */
    record Seats(String cell, @Nullable Reason refusal, List<Address> servers, List<Referral> referrals, int waitMs)
            implements Route {
        public Seats(String cell, @Nullable Reason refusal, List<Address> servers, List<Referral> referrals) {
            this(cell, refusal, servers, referrals, 0);
        }
    }

    /**
     * For a speaker. A lane's broker is null while its slot is vacant.
     *
     * @param doors others to ask, should those of the speaker's URL be gone
     */
    record Brokers(@Nullable Address laneA, @Nullable Address laneB, List<Address> doors) implements Route {}

    /** The door does not know the room, or its catalog has not caught up. */
    record Unknown(Reason reason) implements Route {}

    /** Leaves off the last referrals if they would make it longer than a {@link Locate}. */
    default Writer write(Writer out, long nonce) {
        out.clear().u8(Datagram.ROUTE).u64(nonce).u8(Datagram.VERSION);
        if (this instanceof Seats seats) {
            writeSeats(out.u8(1), seats);
        } else if (this instanceof Brokers brokers) {
            writeOptional(out.u8(2), brokers.laneA());
            writeOptional(out, brokers.laneB());
            out.list(brokers.doors(), Writer::address);
        } else if (this instanceof Unknown unknown) {
            out.u8(3).choice(unknown.reason());
        }
        return out;
    }

    /** Reads one past its type and nonce. */
    static Route read(Reader in) {
        if (in.u8() != Datagram.VERSION) {
            return new Unknown(Reason.WRONG_VERSION);
        }
        return switch (in.u8()) {
            case 1 -> readSeats(in);
            case 2 ->
                new Brokers(
                        in.bool() ? in.address() : null,
                        in.bool() ? in.address() : null,
                        in.remaining() > 0 ? atMost(MAX_DOORS_FOR_A_SPEAKER, in.list(Reader::address)) : List.of());
            case 3 -> new Unknown(in.choice(Reason.values()));
            default -> throw new MalformedException("unknown kind of route");
        };
    }

    private static void writeSeats(Writer out, Seats seats) {
        out.text(seats.cell()).list(seats.servers(), Writer::address);
        if (seats.refusal() != null) {
            out.choice(seats.refusal());
        }
        int countAt = out.reserve(1);
        int count = 0;
        for (Referral referral : seats.referrals()) {
            int before = out.length();
            if (out.text(referral.cell())
                            .list(referral.doors(), Writer::address)
                            .length()
                    > Locate.BYTES - Short.BYTES) {
                out.truncate(before);
                break;
            }
            count++;
        }
        out.array()[countAt] = (byte) count;
        if (seats.waitMs() > 0) {
            out.u16(seats.waitMs());
        }
    }

    private static Seats readSeats(Reader in) {
        String cell = in.text();
        List<Address> servers = atMost(MAX_SERVERS, in.list(Reader::address));
        Reason refusal = servers.isEmpty() ? in.choice(Reason.values()) : null;
        List<Referral> referrals =
                in.list(each -> new Referral(each.text(), atMost(MAX_DOORS_PER_CELL, each.list(Reader::address))));
        int waitMs = in.remaining() > 0 ? Math.min(in.u16(), LONGEST_WAIT_MS) : 0;
        return new Seats(cell, refusal, servers, atMost(MAX_CELLS, referrals), waitMs);
    }

    /** A lying door must not be able to turn a client on many addresses. */
    private static <T> List<T> atMost(int limit, List<T> hints) {
        if (hints.size() > limit) {
            throw new MalformedException("a route has too many hints");
        }
        return hints;
    }

    private static void writeOptional(Writer out, @Nullable Address address) {
        out.bool(address != null);
        if (address != null) {
            out.address(address);
        }
    }
}
