package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.drain.Judge;
import com.stagecast.relay.control.registry.drain.Turnstile;
import com.stagecast.relay.control.registry.reports.Diagnoses;
import com.stagecast.relay.control.registry.reports.QualityReads;
import com.stagecast.relay.control.registry.state.RoomRules;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Weight;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.function.Consumer;

/**
 * Keeps the admins of single rooms from using up what all rooms share. A room gets one more of anything only while more are
 * left than all rooms would hold if none had more than it. So one room takes at most half, and the n-th to take all that it can
 * leaves one part in n + 1. The last sixteenth is for callers who may act for every room.
 */
public final class RoomShares {
    private static final int RESERVED_ONE_IN = 16;

    /** Together they get half of a member's reads of quality. */
    private static final Allowance.Rate QUALITY =
            new Allowance.Rate(2 * Timing.SECOND / QualityReads.READS_PER_S, Timing.SECOND);

    private final Env env;
    private final Catalog catalog;
    private final long limitBytes;

    /** Removals that are open have all been judged by the same count, so there are too few to overrun a share by much. */
    private final Pool writes = new Pool(2048);

    private final Pool reads = new Pool(CellSurvey.MAX_OPEN);
    private final Pool diagnoses = new Pool(Diagnoses.MAX_OPEN);
    private final SharedRate qualityReads;
    private long qualitySpentUntilNs;

    private static final class Pool {
        private final Object2IntMap<String> byRoom = new Object2IntOpenHashMap<>();
        private long left;

        Pool(int size) {
            left = unreserved(size);
        }

        boolean take(String room) {
            if (!mayHaveMore(byRoom.getOrDefault(room, 0), byRoom.values(), left)) {
                return false;
            }
            byRoom.mergeInt(room, 1, Integer::sum);
            left--;
            return true;
        }

        void giveBack(String room) {
            byRoom.computeIntIfPresent(room, (_, taken) -> taken == 1 ? null : taken - 1);
            left++;
        }
    }

    public RoomShares(Env env, Catalog catalog, long limitBytes) {
        this.env = env;
        this.catalog = catalog;
        this.limitBytes = limitBytes;
        qualityReads = new SharedRate(env, QUALITY.burstNs());
    }

    /** Makes the call, or answers for it if the room has its share open. */
    public <A> void admit(
            String room, Request<A> request, Consumer<Answer<A>> done, Consumer<Consumer<Answer<A>>> call) {
        Pool pool = switch (request) {
            case Write<?> _ -> writes;
            case Read.Diagnose _ -> diagnoses;
            case Read<?> _ -> reads;
        };
        if (request instanceof Read.GetQuality && !takeReadOfQuality(room)) {
            env.post(() -> done.accept(new Answer.Failed<>(
                    Problem.OVERLOADED, "this room has had its share of the reads of quality; ask less often")));
        } else if (pool.take(room)) {
            call.accept(answer -> {
                pool.giveBack(room);
                done.accept(answer);
            });
        } else {
            env.post(() ->
                    done.accept(new Answer.Failed<>(Problem.OVERLOADED, "this room has its share of calls open")));
        }
    }

    private boolean takeReadOfQuality(String room) {
        long leftNs = QUALITY.burstNs() - Math.max(0, qualitySpentUntilNs - env.nowNs());
        boolean fits = qualityReads.take(room, leftNs / QUALITY.costNs());
        qualitySpentUntilNs = fits ? QUALITY.spend(qualitySpentUntilNs, env.nowNs()) : qualitySpentUntilNs;
        return fits;
    }

    public Judge.Inquiry inquiryInto(Write.RemoveParticipant removal) {
        return done -> done.accept(() -> {
            Room room = catalog.room(removal.room());
            if (room != null
                    && catalog.removedParticipant(room.id(), removal.participant()) == null
                    && !mayHaveMore(
                            catalog.removedParticipantCount(room.id()),
                            catalog.removedParticipantCounts(),
                            removalsLeft(removal.participant()))) {
                throw new RefusedException(
                        Problem.LIMIT_REACHED,
                        "this room has its share of the cluster's removals. A token that names no room can remove more");
            }
            return Turnstile.UNJUDGED;
        });
    }

    private long removalsLeft(String participant) {
        return Math.min(
                unreserved(RoomRules.MAX_REMOVED_PARTICIPANTS) - catalog.removedParticipantCount(),
                (unreserved(limitBytes) - catalog.weight()) / Weight.ofRemoval(participant));
    }

    private static long unreserved(long limit) {
        return limit - limit / RESERVED_ONE_IN;
    }

    private static boolean mayHaveMore(int own, IntCollection ofEachRoom, long left) {
        return (long) own * ofEachRoom.size() < left
                || ofEachRoom.intStream().mapToLong(each -> Math.min(each, own)).sum() < left;
    }
}
