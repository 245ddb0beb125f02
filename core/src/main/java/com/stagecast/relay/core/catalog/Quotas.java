package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which cells own a capped room's seats. The quotas never add up to more than the cap. Each only grows, until all of it moves to
 * other cells. So a cell may fill the quota that it last heard of, however old its catalog is.
 *
 * @param version of the catalog that made them, or 0 if the room has none yet
 * @param move the version at which the present move began, or 0
 */
public record Quotas(long version, List<Quota> cells, Phase phase, long move) {
    public static final Quotas NONE = new Quotas(0, List.of(), Phase.STEADY, 0);

    /** A broker or a bridge that has a change has stopped feeding the cells that it leaves out within this time. */
    public static final long FENCE_NS = Timing.SECOND;

    /**
     * One cell's seats.
     *
     * @param seats 0 for a cell that is being left, and still gets the audio
     * @param reserved how many of them are kept for the listeners of the cells that were left
     */
    public record Quota(String cell, int seats, int reserved) {
        /** The most that a cell's quota takes of its room's entry. */
        public static int bytes(String cell) {
            return cell.length() + 11;
        }
    }

    /** The steps of a move, in their order. */
    public enum Phase implements Tagged {
        /** The old cells still play, and mark their listeners' receipts. Only a marked receipt gets a reserved seat. */
        LEAVING(0),
        /** The same, until no broker can be feeding the old cells. */
        FENCING(1),
        /** Nobody hears in the old cells, so any receipt of theirs gets a reserved seat. */
        RETURNING(2),
        STEADY(3);

        private final int tag;

        Phase(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    public @Nullable Quota of(String cell) {
        for (Quota quota : cells) {
            if (quota.cell.equals(cell)) {
                return quota;
            }
        }
        return null;
    }

    public int seatsIn(String cell) {
        Quota quota = of(cell);
        return quota == null ? 0 : quota.seats;
    }

    public boolean isLeaving(String cell) {
        Quota quota = of(cell);
        return quota != null && quota.seats == 0;
    }

    public long seats() {
        return cells.stream().mapToLong(Quota::seats).sum();
    }

    public long reserved() {
        return cells.stream().mapToLong(Quota::reserved).sum();
    }

    /** As the catalog holds them from this version on. */
    public Quotas at(long newVersion) {
        return new Quotas(newVersion, cells, phase, phase == Phase.STEADY ? 0 : move == 0 ? newVersion : move);
    }

    public int bytes() {
        return cells.stream().mapToInt(quota -> Quota.bytes(quota.cell)).sum();
    }

    public Writer write(Writer out) {
        return out.varint(version)
                .list(cells, (to, each) -> to.text(each.cell).varint(each.seats).varint(each.reserved))
                .choice(phase)
                .varint(move);
    }

    public static Quotas read(Reader in) {
        return new Quotas(
                in.varint(),
                in.list(each -> new Quota(each.text(), each.count(), each.count())),
                in.choice(Phase.values()),
                in.varint());
    }
}
