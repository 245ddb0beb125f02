package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.load.InFlight;
import com.stagecast.relay.control.registry.load.Intake;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader begins a write only while those before it are getting through the log and out to the cells. Main rooms and changes
 * to the cluster have a line and a window of their own, so they never wait behind small rooms.
 */
public final class Admissions {
    private static final int LEAST_WRITES_AT_ONCE = 32;

    /** The log, the catalog's feed and the voters' reports each gather for a moment under load. */
    private static final long SLACK_NS = 60 * Timing.MS;

    /** A main room's hand-off waits in the socket about five times. */
    private static final long LONGEST_LAG_NS = 20 * Timing.MS;

    /** A copy that comes this soon after its call was applied has crossed the log's entry on its way. */
    private static final long CROSSING_NS = 500 * Timing.MS;

    private final Env env;
    private final Catalog catalog;
    private final Spread spread;
    private final Share main;
    private final Share standard;
    private final Queue<Applied> applied = new ArrayDeque<>();

    /**
     * When each recent call began, by its nonce. A far member offers a call again until the log reaches it, which can be
     * after it has finished here. Taken for a new call, such a copy would seem to go the whole way in no time.
     */
    private final SequencedMap<Long, Long> begunNs = new LinkedHashMap<>();

    private final SequencedMap<Long, Long> appliedNs = new LinkedHashMap<>();
    private long knownToCells;

    private record Share(InFlight inFlight, Intake intake) {
        /** @param mayJoin takes the number of writes that are open */
        static Share of(Env env, IntPredicate mayJoin) {
            InFlight inFlight = new InFlight(env, LEAST_WRITES_AT_ONCE, SLACK_NS);
            return new Share(inFlight, new Intake(env, () -> inFlight.hasRoom() && mayJoin.test(inFlight.size())));
        }
    }

    private record Applied(long nonce, InFlight inFlight, long version) {}

    public Admissions(Env env, Mesh mesh, Spread spread) {
        this.env = env;
        catalog = mesh.catalog();
        this.spread = spread;
        main = Share.of(env, _ -> true);
        // The answers to the work in hand come by the socket, so more work would only put them further behind.
        // A few writes always go on, so a leader that is behind for another reason is slow and not dead.
        standard = Share.of(
                env,
                open -> mesh.hearing().lagNs() < LONGEST_LAG_NS
                        || open < mesh.registryDistance().scale(LEAST_WRITES_AT_ONCE));
    }

    /** Whether a write may use what is kept from small rooms. */
    static boolean hasPriority(Catalog catalog, Write<?> write) {
        return switch (write) {
            case Write.CreateRoom create -> create.tier() == Tier.MAIN;
            case Write.OfRoom ofRoom -> isMain(catalog.room(ofRoom.room()));
            case Write.SendMessage message -> isMain(catalog.room(message.room()));
            default -> true;
        };
    }

    private static boolean isMain(@Nullable Room room) {
        return room != null && room.isMain();
    }

    /**
     * Runs one of the two, now or later. A copy of a call that has begun adds no load, and may stand for one that was lost.
     * For a copy of one that has just been applied it runs neither, since the log is bringing its member the result.
     */
    public void admit(Command.Call call, Runnable begin, Runnable refuse) {
        if (appliedNs.containsKey(call.nonce())) {
            return;
        }
        if (begunNs.containsKey(call.nonce())) {
            begin.run();
            return;
        }
        Share share = hasPriority(catalog, call.write()) ? main : standard;
        Runnable counted = () -> {
            begunNs.put(call.nonce(), env.nowNs());
            share.inFlight().onBegun(call.nonce());
            begin.run();
        };
        share.intake()
                .add(call.nonce(), call.write() instanceof Write.OfRoom write ? write.room() : "", counted, refuse);
    }

    public void onApplied(long nonce) {
        if (begunNs.containsKey(nonce)) {
            appliedNs.putIfAbsent(nonce, env.nowNs());
        }
        InFlight inFlight = (main.inFlight().has(nonce) ? main : standard).inFlight();
        if (catalog.version() <= knownToCells) {
            inFlight.onCutShort(nonce);
        } else if (inFlight.has(nonce)) {
            applied.add(new Applied(nonce, inFlight, catalog.version()));
        }
    }

    /** The log or the voters have moved on. */
    public void onProgress() {
        knownToCells = spread.knownToCells();
        while (applied.peek() instanceof Applied(long nonce, InFlight inFlight, long version)
                && (version <= knownToCells || !inFlight.has(nonce))) {
            applied.remove();
            if (version <= knownToCells) {
                inFlight.onFinished(nonce);
            }
        }
    }

    /** Each member offers its calls to the new leader. */
    public void onNewLeader() {
        main.intake().clear();
        standard.intake().clear();
    }

    public long onTick(long nowNs) {
        forgetBefore(begunNs, nowNs - Calls.WRITE_TIMEOUT_NS);
        forgetBefore(appliedNs, nowNs - CROSSING_NS);
        return Math.min(main.intake().onTick(nowNs), standard.intake().onTick(nowNs));
    }

    private static void forgetBefore(SequencedMap<Long, Long> timesNs, long ns) {
        while (!timesNs.isEmpty() && timesNs.firstEntry().getValue() < ns) {
            timesNs.pollFirstEntry();
        }
    }
}
