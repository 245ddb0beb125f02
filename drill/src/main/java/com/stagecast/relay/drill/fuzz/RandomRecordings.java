package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A seed's short recorded shows on three hosts. The first have one fault each, of a host or of one process, which may also come at the start or the
 * end. The last have several, and need only own up to what they lack.  A {@link FileJudge} holds each file against what was heard.
 */
public final class RandomRecordings {
    private static final int SHOWS_WITH_ONE_FAULT = 3;
    private static final int SHOWS = 5;
    private static final int STEPS = 4;

    /** Time for the longest fault to end, and for a lane with no spare to get its broker back. */
    private static final double SETTLE_S = 16;

    private final long seed;
    private final Dice dice;
    private final SimCluster cluster;
    private final SimStorage storage = new SimStorage();
    private final Hosts hosts;
    private final Sources.Holder holder;
    private final List<String> violations = new ArrayList<>();
    private long handoffs;
    private double deliveries;

    private RandomRecordings(long seed) {
        this.seed = seed;
        dice = new Dice(seed);
        cluster = SimCluster.start(Scale.of(1, Hosts.COUNT, 100), seed);
        int without = dice.whole(0, Hosts.COUNT - 1);
        for (int host = 0; host < Hosts.COUNT; host++) {
            Node recorder = cluster.layout().addRecorder("cell-1");
            cluster.node(recorder.name()).setStorage(storage);
            if (host != without) {
                cluster.ok(new Write.PutNode(recorder));
                cluster.fleet().start(recorder);
            }
        }
        hosts = new Hosts(cluster);
        holder = seed % 2 == 0 ? Sources.Holder.APP : Sources.Holder.withTwoSources(seed);
    }

    public static SeedRun run(long seed) {
        return SeedRun.guarded(seed, () -> new RandomRecordings(seed).play());
    }

    private SeedRun play() {
        runFor(2);
        for (int i = 0; i < SHOWS; i++) {
            show("show-" + i, i < SHOWS_WITH_ONE_FAULT ? 1 : dice.whole(2, 5));
        }
        return new SeedRun(seed, violations, Map.of(Key.DELIVERIES, deliveries), SHOWS, handoffs);
    }

    private void show(String room, int faultCount) {
        List<String> faults = new ArrayList<>();
        for (int i = 0; i < faultCount; i++) {
            double afterS = dice.between(0, 8);
            String fault =
                    dice.chance(faultCount == 1 ? 0.6 : 0.4) ? harmHost(afterS) : harmProcess(afterS, faultCount > 1);
            faults.add(fault + " after " + Dice.text(afterS - 1) + " s");
        }
        runFor(1);
        boolean startsLater = seed % 3 == 0;
        cluster.ok(new Write.CreateRoom(room).withRecording(!startsLater));
        Sources sources = new Sources(cluster, hosts, room, holder);
        FileJudge judge = new FileJudge(cluster, room, holder, sources.script);

        sources.start(dice);
        if (startsLater) {
            runFor(dice.between(0.1, 1.5));
            cluster.ok(new Write.StartRecording(room));
            judge.onStartAnswered(nowMs());
        }
        for (int i = 1; i <= STEPS; i++) {
            runFor(dice.between(0.5, 2));
            if (holder != Sources.Holder.APP || dice.chance(0.3)) {
                sources.areTalking = !sources.areTalking || dice.chance(0.6);
            } else if (dice.chance(0.3)) {
                cluster.ok(new Write.RevokeFloor(room));
            } else {
                long calledMs = nowMs();
                cluster.ok(new Write.GrantFloor(room, Sources.name(i % 2)));
                judge.onHandOff(calledMs, nowMs());
                handoffs++;
            }
        }
        runFor(dice.between(0.1, 1));
        if (dice.chance(0.3)) {
            judge.onStopCalled(nowMs());
            cluster.ok(new Write.StopRecording(room));
            judge.onStopAnswered(nowMs());
            runFor(2);
        }
        cluster.ok(new Write.EndRoom(room));
        sources.areTalking = false;
        runFor(SETTLE_S);
        RecordingInfo info =
                cluster.ok(new Read.ListRecordings(room, 0, 1)).recordings().getFirst();
        String when = "%s of %s, %s: ".formatted(room, holder, String.join(", ", faults));
        judge.judge(info, storage, faultCount == 1).forEach(violation -> violations.add(when + violation));
        deliveries += judge.deliveries();
    }

    private long nowMs() {
        return cluster.world().nowNs() / Timing.MS;
    }

    private String harmHost(double afterS) {
        HostFault fault = HostFault.draw(dice);
        after(afterS, () -> fault.begin(hosts, cluster));
        after(afterS + fault.forS(), () -> fault.end(hosts, cluster));
        return fault.toString();
    }

    private String harmProcess(double afterS, boolean ofAnyRole) {
        Role role = Role.valueOf(
                ofAnyRole ? dice.oneOf("BROKER", "BROKER", "BRIDGE", "RECORDER") : dice.oneOf("BROKER", "BRIDGE"));
        List<SimNode> running = cluster.nodes(role);
        Node node = running.get(dice.whole(0, 1)).node();
        boolean kills = dice.chance(0.5);
        double forS = dice.anySize(0.2, 8);
        if (kills) {
            after(afterS, () -> cluster.fleet().kill(node));
            after(afterS + forS, () -> cluster.fleet().start(node));
        } else {
            after(afterS, () -> cluster.fleet().pause(node));
            after(afterS + forS, () -> cluster.fleet().resume(node));
        }
        return "%s %s for %s s".formatted(node.name(), kills ? "dead" : "paused", Dice.text(forS));
    }

    private void after(double seconds, Runnable action) {
        cluster.world().after((long) (seconds * Timing.SECOND), action);
    }

    private void runFor(double seconds) {
        cluster.world().runFor((long) (seconds * Timing.SECOND));
    }
}
