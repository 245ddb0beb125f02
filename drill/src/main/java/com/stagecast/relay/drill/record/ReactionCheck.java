package com.stagecast.relay.drill.record;

import com.stagecast.relay.core.catalog.ReactionNames;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Notes the reactions that one client sends, and checks that the totals which it gets never fall. */
public final class ReactionCheck {
    public static final List<String> NAMES = ReactionNames.DEFAULT.subList(0, 3);
    /** With no fault, a reaction has left with a ping and is in every listener's total by then. */
    public static final long COUNTED_WITHIN_NS = 6 * Timing.SECOND;

    private final Tally tally;
    private final Ear ear;
    private final List<ReactionTally> byName;
    private final long[] totals = new long[NAMES.size()];
    private final Queue<Reaction> recent = new ArrayDeque<>(2);

    private record Reaction(int name, long count, long atNs) {}

    public ReactionCheck(Tally tally, RoomPlan room, Ear ear) {
        this.tally = tally;
        this.ear = ear;
        byName = tally.reactions(room.number());
    }

    /** {@code name} is a place in {@link #NAMES}. */
    public void onSent(int name, long count, long nowNs) {
        byName.get(name).sent.merge(ReactionTally.tickAt(nowNs), count, Long::sum);
        forgetCounted(nowNs);
        recent.add(new Reaction(name, count, nowNs));
    }

    public void onMoved(long nowNs) {
        byName.forEach(each -> each.firstMoveNs = Math.min(each.firstMoveNs, nowNs));
    }

    public void onTotals(Map<String, Long> now, long nowNs) {
        long unknown = 0;
        for (long total : now.values()) {
            unknown += total;
        }
        for (int name = 0; name < totals.length; name++) {
            long total = now.getOrDefault(NAMES.get(name), 0L);
            if (total < totals[name]) {
                String what = "%s saw %s fall from %d to %d".formatted(ear.who(), NAMES.get(name), totals[name], total);
                tally.count(Key.WRONG_TOTALS, nowNs, what);
            }
            totals[name] = total;
            unknown -= total;
            byName.get(name).onTotal(total, nowNs, ear.who());
        }
        if (unknown != 0) {
            tally.count(Key.WRONG_TOTALS, nowNs, ear.who() + " got a total for a name that nobody sent: " + now);
        }
    }

    /** It is settled if it has listened undisturbed for long enough to have the totals. */
    public void close(long nowNs, boolean isSettled) {
        forgetCounted(nowNs);
        recent.forEach(this::doubt);
        for (int name = 0; isSettled && name < totals.length; name++) {
            byName.get(name).onEnd(totals[name], nowNs, ear.who());
        }
    }

    private void doubt(Reaction reaction) {
        byName.get(reaction.name).unsure.merge(ReactionTally.tickAt(reaction.atNs), reaction.count, Long::sum);
    }

    private void forgetCounted(long nowNs) {
        while (!recent.isEmpty() && recent.element().atNs < nowNs - COUNTED_WITHIN_NS) {
            recent.remove();
        }
    }
}
