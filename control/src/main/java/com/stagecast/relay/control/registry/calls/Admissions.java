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
import java.util.function.BooleanSupplier;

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

    private long knownToCells;

    private record Share(InFlight inFlight, Intake intake) {
        static Share of(Env env, BooleanSupplier keepsUp) {
            InFlight inFlight = new InFlight(env, LEAST_WRITES_AT_ONCE, SLACK_NS);
            return new Share(
                    inFlight,
                    new Intake(
                            env,
                            () -> inFlight.hasRoom()
                                    && (keepsUp.getAsBoolean() || inFlight.size() < LEAST_WRITES_AT_ONCE)));
        }
    }

    private record Applied(long nonce, InFlight inFlight, long version) {}

    public Admissions(Env env, Mesh mesh, Spread spread) {
        this.env = env;
        catalog = mesh.catalog();
        this.spread = spread;
        main = Share.of(env, () -> true);
        // The answers to the work in hand come by the socket, so more work would only put them further behind.
        // A few writes always go on, so a leader that is behind for another reason is slow and not dead.
        standard = Share.of(env, () -> mesh.hearing().lagNs() < LONGEST_LAG_NS);
    }

    /** Whether a write may use what is kept from small rooms. */
    static boolean hasPriority(Catalog catalog, Write<?> write) {
        return switch (write) {
            case Write.CreateRoom create -> create.tier() == Tier.MAIN;
            case Write.OfRoom ofRoom -> catalog.room(ofRoom.room()) instanceof Room room && room.isMain();
            case Write.SendMessage message -> catalog.room(message.room()) instanceof Room room && room.isMain();
            default -> true;
        };
    }

    /** Runs one of the two, now or later. A copy of a call that has begun adds no load, and may stand for one that was lost. */
    public void admit(Command.Call call, Runnable begin, Runnable refuse) {
        Share share = hasPriority(catalog, call.write()) ? main : standard;
        if (begunNs.containsKey(call.nonce())) {
            begin.run();
            return;
        }
        Runnable counted = () -> {
            begunNs.put(call.nonce(), env.nowNs());
            share.inFlight().onBegun(call.nonce());
            begin.run();
        };
        share.intake()
                .add(call.nonce(), call.write() instanceof Write.OfRoom write ? write.room() : "", counted, refuse);
    }

    public void onApplied(long nonce) {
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
        while (!begunNs.isEmpty() && nowNs - begunNs.firstEntry().getValue() > Calls.WRITE_TIMEOUT_NS) {
            begunNs.pollFirstEntry();
        }
        return Math.min(main.intake().onTick(nowNs), standard.intake().onTick(nowNs));
    }
}
