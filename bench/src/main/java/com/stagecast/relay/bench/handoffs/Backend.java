package com.stagecast.relay.bench.handoffs;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Offers hand-offs in some rooms at a rate that does not depend on the answers. A few rooms get far more
 * than the rest. A call's time counts from when it was due. It has a thread of its own.
 */
final class Backend {
    /** A hand-off that has found no room ready for this long is given up, and counts as unsent. */
    private static final long PATIENCE_NS = Timing.SECOND;

    private final Outcomes outcomes = new Outcomes();
    private final EventLoop thread = new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("backend", true), NioIoHandler.newFactory())
            .next();
    private final Connections connections;
    private final List<Turns> rooms;
    private final double rate;
    private Window window = new Window(0, 0, 0);
    private final Random random = new Random();
    private final BitSet busy = new BitSet();
    private final Queue<Long> dueNs = new ArrayDeque<>();
    private long offered;
    private long nextNs;

    /** The rate rises through the first three quarters of the time until the measurement. */
    record Window(long startNs, long fromNs, long untilNs) {
        boolean has(long timeNs) {
            return timeNs >= fromNs && timeNs < untilNs;
        }

        /** When as much has been offered as in so many seconds at the full rate. */
        long timeOf(double fullSeconds) {
            double rampS = 0.75 * (fromNs - startNs) / Timing.SECOND;
            double s = fullSeconds < rampS / 2 ? Math.sqrt(2 * rampS * fullSeconds) : fullSeconds + rampS / 2;
            return startNs + (long) (s * Timing.SECOND);
        }
    }

    Backend(Venue venue, List<Turns> rooms, double rate) throws IOException {
        connections = new Connections(thread, venue.dir(), venue.token("backend", "", Claims.Access.ADMIN));
        this.rooms = rooms;
        this.rate = rate;
    }

    void start(Window itsWindow) {
        window = itsWindow;
        nextNs = window.startNs();
        thread.execute(Priority.MIXED::take); // or the audio threads on its cores would delay what it times
        var _ = thread.scheduleWithFixedDelay(() -> onTick(System.nanoTime()), 0, 1, TimeUnit.MILLISECONDS);
    }

    /** Whether every call has been answered, and every new holder has spoken. */
    boolean isAtRest() {
        return ask(() -> busy.isEmpty() && dueNs.isEmpty() && rooms.stream().allMatch(Turns::isReady));
    }

    /** Checks its rooms against a last listing. A call that is still open has failed. */
    Outcomes finish(Map<String, Floor> floors) {
        return ask(() -> {
            rooms.forEach(room -> room.check(floors.get(room.nextGrant().room())));
            Outcomes all = new Outcomes();
            all.add(outcomes);
            all.failed += busy.cardinality();
            return all;
        });
    }

    private <T> T ask(Supplier<T> question) {
        return CompletableFuture.supplyAsync(question, thread).join();
    }

    private void onTick(long nowNs) {
        while (nextNs < Math.min(nowNs, window.untilNs())) {
            dueNs.add(nextNs);
            nextNs = window.timeOf((++offered + random.nextDouble() / 2) / rate);
        }
        while (!dueNs.isEmpty() && nowNs - dueNs.element() > PATIENCE_NS) {
            outcomes.unsent += window.has(dueNs.remove()) ? 1 : 0;
        }
        while (!dueNs.isEmpty()) {
            int room = pickRoom();
            if (room < 0) {
                return;
            }
            handOff(room, dueNs.remove());
        }
    }

    /** Draws a rank by Zipf's law, and takes the first room from there on that is ready. */
    private int pickRoom() {
        int room = firstReady((int) Math.pow(rooms.size() + 1, random.nextDouble()) - 1);
        return room < 0 ? firstReady(0) : room;
    }

    private int firstReady(int from) {
        for (int room = busy.nextClearBit(from); room < rooms.size(); room = busy.nextClearBit(room + 1)) {
            if (rooms.get(room).isReady()) {
                return room;
            }
        }
        return -1;
    }

    private void handOff(int room, long askedNs) {
        Turns turns = rooms.get(room);
        busy.set(room);
        connections.call(turns.nextKey(), turns.nextGrant(), answer -> {
            long nowNs = System.nanoTime();
            busy.clear(room);
            turns.onAnswer(answer);
            if (window.has(askedNs) && answer instanceof Answer.Failed<?> failed) {
                outcomes.refused += failed.problem() == Problem.OVERLOADED ? 1 : 0;
                outcomes.failed += failed.problem() == Problem.OVERLOADED ? 0 : 1;
            } else if (window.has(askedNs)) {
                outcomes.tookMs.recordValue((nowNs - askedNs) / Timing.MS);
            }
        });
    }
}
