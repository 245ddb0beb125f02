package com.stagecast.relay.control.registry.audience;

import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.Quotas.Phase;
import com.stagecast.relay.core.catalog.Quotas.Quota;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The arithmetic of {@link Quotas}: how a cap is divided among cells, and again when some must be left. */
final class QuotaPlan {
    /** A cap is split into no smaller parts than this, unless a cell lacks the seats. So a small room stays together. */
    static final int LEAST_QUOTA = 1000;

    /** A cell that may have some of the room, and how many seats its servers have. */
    record Target(String cell, long seats) {}

    private QuotaPlan() {}

    /**
     * Returns the same quotas if nothing is to change. Seats that fit in no cell stay with the registry until one has room.
     *
     * @param targets the best first
     * @param isLost whether a cell that is no target has no audio, so that there is no point in letting it play on
     */
    static Quotas next(Quotas old, int cap, List<Target> targets, Predicate<String> isLost, int mostBytes) {
        if (targets.isEmpty()) {
            return old;
        }
        List<String> open = targets.stream().map(Target::cell).toList();
        Map<String, Quota> quotas = new TreeMap<>();
        boolean hasMoved = false;
        for (Quota quota : old.cells()) {
            if (open.contains(quota.cell())) {
                quotas.put(quota.cell(), quota);
            } else if (isLost.test(quota.cell())) {
                hasMoved = true;
            } else {
                quotas.put(quota.cell(), new Quota(quota.cell(), 0, 0));
                hasMoved |= quota.seats() > 0;
            }
        }
        if (cap > quotas.values().stream().mapToLong(Quota::seats).sum()) {
            deal(quotas, cap, choose(quotas, cap, targets, mostBytes), hasMoved || old.phase() != Phase.STEADY);
        }
        List<Quota> cells = List.copyOf(quotas.values());
        boolean anyLeaving = cells.stream().anyMatch(quota -> quota.seats() == 0);
        Phase phase =
                anyLeaving ? Phase.LEAVING : hasMoved || old.phase() == Phase.LEAVING ? Phase.FENCING : old.phase();
        return new Quotas(old.version(), cells, phase, old.move());
    }

    /** The step of a move that follows this one. */
    static Quotas advance(Quotas old) {
        Phase phase = Phase.values()[old.phase().ordinal() + 1];
        List<Quota> cells = old.cells().stream()
                .filter(quota -> quota.seats() > 0)
                .map(quota -> phase == Phase.STEADY ? new Quota(quota.cell(), quota.seats(), 0) : quota)
                .toList();
        return new Quotas(old.version(), cells, phase, old.move());
    }

    /** Gives out the seats that no cell has, so that the chosen cells come as near to the same part of their own seats as they can. */
    private static void deal(Map<String, Quota> quotas, int cap, List<Target> chosen, boolean reserves) {
        long left = cap - quotas.values().stream().mapToLong(Quota::seats).sum();
        long allSeats = chosen.stream().mapToLong(Target::seats).sum();
        for (Target target : chosen) {
            Quota had = quotas.getOrDefault(target.cell(), new Quota(target.cell(), 0, 0));
            long fair = Math.min(target.seats(), (long) Math.ceil((double) cap * target.seats() / allSeats));
            int more = Math.clamp(fair - had.seats(), 0, (int) left);
            if (more > 0) {
                quotas.put(
                        had.cell(), new Quota(had.cell(), had.seats() + more, had.reserved() + (reserves ? more : 0)));
                left -= more;
            }
        }
    }

    /** The cells that have a quota stay. Others are added until the cap fits, and is spread as widely as it may be. */
    private static List<Target> choose(Map<String, Quota> quotas, int cap, List<Target> targets, int mostBytes) {
        List<Target> chosen = new ArrayList<>();
        int bytes = quotas.keySet().stream().mapToInt(Quota::bytes).sum();
        long seats = 0;
        List<Target> ownersFirst = targets.stream()
                .sorted(Comparator.comparing(target -> !quotas.containsKey(target.cell())))
                .toList();
        for (Target target : ownersFirst) {
            boolean isOwner = quotas.containsKey(target.cell());
            bytes += isOwner ? 0 : Quota.bytes(target.cell());
            if (isOwner || (bytes <= mostBytes && (seats < cap || chosen.size() < cap / LEAST_QUOTA))) {
                chosen.add(target);
                seats += target.seats();
            }
        }
        return chosen;
    }
}
