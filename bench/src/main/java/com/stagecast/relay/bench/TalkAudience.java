package com.stagecast.relay.bench;

import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.listen.Voice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** One listener in each room of a {@link TalkTrial}, who checks every frame. */
final class TalkAudience implements AutoCloseable {
    private static final int EACH_THREAD = 1000;
    private static final int JOINING_AT_ONCE = 100;
    private static final long STALLED_AFTER_NS = 20 * Timing.SECOND;

    private final TalkTrial trial;
    private final List<Group> groups = new ArrayList<>();
    private final Set<Integer> seated = ConcurrentHashMap.newKeySet();

    /** Only the swarm's thread touches the tallies. */
    private record Group(Swarm swarm, Tally stages, Tally lone) {}

    TalkAudience(Network network, TalkTrial trial) throws IOException {
        this.trial = trial;
        while (groups.size() < Math.ceilDiv(trial.rooms(), EACH_THREAD)) {
            groups.add(new Group(network.swarm("listeners-" + groups.size(), false), new Tally(), new Tally()));
        }
    }

    /** Returns once all have seats. */
    void seat(Relay relay, IntFunction<String> tokens) throws IOException {
        long progressNs = System.nanoTime();
        for (int started = 0, ready = 0; ready < trial.rooms(); ready = seated.size()) {
            while (started < Math.min(trial.rooms(), ready + JOINING_AT_ONCE)) {
                start(started, relay, tokens.apply(started++));
                progressNs = System.nanoTime();
            }
            Testbed.sleepUntil(System.nanoTime() + 2 * Timing.MS);
            if (System.nanoTime() - progressNs > STALLED_AFTER_NS) {
                throw new IOException(
                        "only " + ready + " of " + trial.rooms() + " listeners got a seat: try more servers");
            }
        }
    }

    void watch(long fromNs, long untilNs) {
        visit(group -> List.of(group.stages, group.lone).forEach(tally -> {
            tally.fromNs = fromNs;
            tally.untilNs = untilNs;
        }));
    }

    Tally sum(boolean ofStages) {
        Tally sum = new Tally();
        visit(group -> {
            Tally part = ofStages ? group.stages : group.lone;
            sum.latencyUs.add(part.latencyUs);
            sum.wrong += part.wrong;
        });
        return sum;
    }

    /** See {@link Casters#takeLagNs}. */
    long takeLagNs() {
        return groups.stream().mapToLong(group -> group.swarm.takeWorstLagNs()).reduce(0, Math::max);
    }

    @Override
    public void close() {
        groups.forEach(group -> group.swarm.close());
    }

    private void visit(Consumer<Group> action) {
        groups.forEach(group -> CompletableFuture.runAsync(() -> action.accept(group), group.swarm::post)
                .join());
    }

    private void start(int room, Relay relay, String token) {
        Group group = groups.get(room % groups.size());
        group.swarm.post(() -> {
            SwarmClient client = group.swarm.open();
            Hearer hearer = new Hearer(room, room < trial.stages() ? group.stages : group.lone);
            client.start(new ListenerMachine(client, relay, token, ListenerOptions.DEFAULT, hearer));
        });
    }

    private final class Hearer implements ListenerEvents {
        private final int room;
        private final Tally tally;
        private final Map<Long, Long> lastDueNsByGrant = new HashMap<>();

        Hearer(int room, Tally tally) {
            this.room = room;
            this.tally = tally;
        }

        @Override
        public boolean wantsVoices() {
            return true;
        }

        @Override
        public void onSeated(Seating seating) {
            seated.add(room);
        }

        @Override
        public void onVoice(Voice voice, Frame frame) {
            onFrame(frame);
        }

        @Override
        public void onFrame(Frame frame) {
            ByteBuffer payload = ByteBuffer.wrap(frame.payload());
            if (!Payload.isIntact(payload, room)) {
                tally.wrong++;
                return;
            }
            long dueNs = Payload.dueNs(payload);
            Long lastNs = lastDueNsByGrant.put(frame.grant(), dueNs);
            if (lastNs != null && dueNs <= lastNs) {
                tally.wrong++;
            } else if (Payload.number(payload) != TurnTaker.SILENCE && tally.isInWindow(dueNs)) {
                tally.record(System.nanoTime() - dueNs);
            }
        }
    }
}
