package com.stagecast.relay.core.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A participant's place in a room: the key of an assignment. One that was read from a message keeps the bytes of its name, so the
 * directory encodes nothing and hashes it once, however often it looks it up or passes it on.
 */
public final class Seat {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long room;
    private final String participant;
    private final byte @Nullable [] name;
    private int tableHash; // 0 until it is first needed

    /** This seat as held under a generation. Generation 0 means that it is not held. */
    public record At(Seat seat, long generation) {
        public void write(Writer out) {
            seat.write(out).varint(generation);
        }

        public static At read(Reader in) {
            return new At(Seat.read(in), in.varint());
        }
    }

    /**
     * A cell's quota of a room's {@code max_listeners}.
     *
     * @param version of the catalog that says so, or 0 if the room has no cap
     * @param isShared whether other cells have seats of the room too
     */
    public record Cap(long version, int seats, int reserved, boolean isShared) {
        public static final Cap NONE = new Cap(0, 0, 0, false);

        /** A seat stays its listener's for this long after its last claim. So a ticket that is younger still proves one. */
        public static final long HELD_FOR_NS = 2 * Timing.SECOND;

        public static Cap of(Catalog catalog, long roomId, String cell) {
            Room room = catalog.room(roomId);
            if (room == null || !room.isCapped()) {
                return NONE;
            }
            Quotas.Quota quota = room.quotas().of(cell);
            return quota == null
                    ? new Cap(catalog.version(), 0, 0, false)
                    : new Cap(
                            catalog.version(),
                            quota.seats(),
                            quota.reserved(),
                            quota.seats() < room.quotas().seats());
        }

        public Cap orNewer(Cap other) {
            return other.version > version ? other : this;
        }

        int bytes() {
            return version == 0
                    ? 1
                    : Writer.varintBytes(version) + Writer.varintBytes(seats) + Writer.varintBytes(reserved) + 1;
        }

        void write(Writer out) {
            out.varint(version);
            if (version != 0) {
                out.varint(seats).varint(reserved).bool(isShared);
            }
        }

        static Cap read(Reader in) {
            long version = in.varint();
            return version == 0 ? NONE : new Cap(version, in.count(), in.count(), in.bool());
        }
    }

    /** What a server knows of a claim's past, which a new leader cannot know. A later one has the better right to a seat. */
    public enum Standing implements Tagged {
        /** Its server has no free seat, so it may only replace one. */
        REPLACING(0),
        /** Its listener has only just come, and may have been away for long. */
        NEW(1),
        /** Its listener kept a standby here, and so is most likely failing over. */
        STOOD_BY(2),
        /** A leader has admitted it. */
        ADMITTED(3);

        private static final Standing[] ALL = values();

        private final int tag;

        Standing(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /**
     * All that one voice server claims of this seat: its highest generation of each kind, or 0.
     *
     * @param seated of a session that its client has taken up, which ends all lower ones in the cell
     * @param covered of a standby that plays
     * @param joining of a join that may yet be refused or given up
     * @param mayTakeReserved whether a joining device has shown that it comes from a cell which its capped room has left
     * @param standing the best among its claims
     * @param cap by the server's catalog, which has the room even when the directory's does not
     * @param hand of the seated session
     */
    public record Report(
            Seat seat,
            long seated,
            long covered,
            long joining,
            boolean mayTakeReserved,
            Standing standing,
            Cap cap,
            Hand hand) {
        public Report(
                Seat seat,
                long seated,
                long covered,
                long joining,
                boolean mayTakeReserved,
                Standing standing,
                Cap cap) {
            this(seat, seated, covered, joining, mayTakeReserved, standing, cap, Hand.NONE);
        }

        public Report with(Hand other) {
            return new Report(seat, seated, covered, joining, mayTakeReserved, standing, cap, other);
        }

        public Report(Seat seat, long seated, long covered, long joining) {
            this(seat, seated, covered, joining, false, Standing.NEW, Cap.NONE);
        }

        public long highest() {
            return Math.max(seated, Math.max(covered, joining));
        }

        /** Whether the server is sending audio for it already. */
        public boolean hears() {
            return seated != 0 || covered != 0;
        }

        public boolean hasClaimBelow(long generation) {
            return isBelow(seated, generation) || isBelow(covered, generation) || isBelow(joining, generation);
        }

        /** Leaves out the hand, which its batch has. */
        public void write(Writer out) {
            seat.at(seated).write(out);
            out.varint(covered).varint(joining).bool(mayTakeReserved).choice(standing);
            cap.write(out);
        }

        public static Report read(Reader in) {
            At seated = At.read(in);
            return new Report(
                    seated.seat(),
                    seated.generation(),
                    in.varint(),
                    in.varint(),
                    in.bool(),
                    in.choice(Standing.ALL),
                    Cap.read(in));
        }

        private static boolean isBelow(long claimed, long generation) {
            return claimed != 0 && claimed < generation;
        }
    }

    public Seat(long room, String participant) {
        this.room = room;
        this.participant = participant;
        name = null;
    }

    private Seat(long room, byte[] name) {
        this.room = room;
        this.name = name;
        participant = new String(name, UTF_8);
    }

    public static Seat read(Reader in) {
        return new Seat(in.varint(), in.bytes());
    }

    public Writer write(Writer out) {
        return out.varint(room).bytes(name());
    }

    public long room() {
        return room;
    }

    public String participant() {
        return participant;
    }

    /** The participant in UTF-8. The caller must not change it. */
    public byte[] name() {
        return name == null ? participant.getBytes(UTF_8) : name;
    }

    public At at(long generation) {
        return new At(this, generation);
    }

    /** For large tables. Names that share {@link String#hashCode} are easy to make up, and users may choose their own. */
    public int tableHash() {
        if (tableHash == 0) {
            tableHash = hash(room, name());
        }
        return tableHash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Seat seat && room == seat.room && participant.equals(seat.participant);
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(room) + participant.hashCode();
    }

    @Override
    public String toString() {
        return participant + " in room " + room;
    }

    private static int hash(long room, byte[] name) {
        long hash = HashCommon.murmurHash3(room) + name.length;
        int at = 0;
        for (; at + Long.BYTES <= name.length; at += Long.BYTES) {
            hash = HashCommon.murmurHash3(hash ^ (long) LONG.get(name, at));
        }
        long rest = 0;
        for (; at < name.length; at++) {
            rest = rest << 8 | (name[at] & 0xff);
        }
        return (int) HashCommon.murmurHash3(hash ^ rest);
    }
}
