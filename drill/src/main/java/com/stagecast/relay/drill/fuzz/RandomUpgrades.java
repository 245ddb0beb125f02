package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Fit;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.judge.Judge;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.rig.sim.GuestBuild;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A seed's upgrade under a live show. A cluster of the base build rolls forward to this one, back in any order, and forward again, and then
 * its level is raised. Between restarts, single nodes fail. Meanwhile a scenario is played and judged, a stage talks, an encoder sends RTP, and a room whose floor
 * changes hands is recorded.
 */
public final class RandomUpgrades {
    private static final Logger LOG = LoggerFactory.getLogger(RandomUpgrades.class);
    private static final String STAGE = "stage";
    private static final String RTP = "rtp";
    private static final String RECORDED = "recorded";
    private static final int STAGE_LISTENERS = 3;
    private static final double FAULTS_A_STEP = 0.25;
    private static final int MOST_FAULTS_WHILE_ROLLING = 12;
    private static final int FAULTS_AFTER_THE_RAISE = 3;
    private static final long BEGINS_NS = 8 * Timing.SECOND;
    private static final long FILE_WITHIN_NS = 16 * Timing.SECOND;

    private static final List<String> SIGNS_OF_LEVEL_2 = List.of(
            "backend_message_latency_p50_ms", "speaker_message_latency_p50_ms", "hands_checked", "reactions_counted");
    private static final String SHOW = """
            name = "upgrade"
            speaker_link = "near"
            listener_clients = { sdk = 0.5, webrtc = 0.3, websocket = 0.2 }
            listener_links = { near = 0.6, far = 0.4 }

            [scale]
            run_s = 280
            cells = 2
            voice_servers_per_cell = 3
            seats_per_server = 100

            [[rooms]]
            id = "match"
            listeners = 10
            curve = [[0, 0], [2, 1]]
            speakers = 3
            turn_s = [1, 4]
            deposed_keeps_sending = { share = 0.6, for_s = [0.3, 3] }
            messages = { backend_per_s = 1, speaker_per_s = 2, bytes = [32, 600], timed = 0.5, retained = 0.2 }
            react_every_s = [1, 10]
            hands = { share = 0.8, for_s = [5, 60] }

            [[rooms]]
            id = "brief"
            listeners = 2
            room_life_s = [3, 8]
            stay_s = [1, 6]

            [link.near]
            rtt_ms = [2, 20]

            [link.far]
            rtt_ms = [80, 160]

            # After a fault the judge gives a listing 10 s to come right. It knows nothing of the restarts, so they excuse no more.
            [[faults]]
            at_s = 3
            for_s = 0.5
            do = "crash"
            role = "registry"
            pick = "leader"

            [pass]
            gap_ms = 500
            rejoin_s = 0.5
            messages_missed = 0
            """;

    private final long seed;
    private final Build base;
    private final Build next = new GuestBuild();
    private final int baseLevel;
    private final Dice dice;
    private final Scenario scenario;
    private final SimCluster cluster;
    private final SimRig rig;
    private final Rollout rollout;
    private final SimStorage storage = new SimStorage();
    private final List<Ear> ears = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private String doing = "starting";
    private int turns;
    private int faults;
    /** On the rig's clock, which is 3 s ahead of the scenario's. Clients have those to notice the raise. */
    private long raisedNs;

    /** Whether a node has been started that may be sent what it cannot read. */
    private boolean wasTooLate;

    private RandomUpgrades(long seed, Build base) {
        this.seed = seed;
        this.base = base;
        dice = new Dice(seed);
        scenario = Scenario.parse("seed = " + seed + "\n" + SHOW);
        cluster = SimCluster.start(scenario.scale(), seed, base);
        rollout = new Rollout(cluster);
        for (String cell : List.of("cell-1", "cell-2")) {
            Node recorder = cluster.layout().addRecorder(cell);
            cluster.node(recorder.name()).setStorage(storage);
            cluster.node(recorder.name()).setBuild(base);
            cluster.ok(new Write.PutNode(recorder));
            cluster.fleet().start(recorder);
        }
        cluster.layout().nodes().forEach(node -> rollout.requireRuns(node, base));
        rollout.awaitWell(List.of());
        baseLevel = cluster.ok(new Read.GetCluster()).upgrade().level();
        rig = new SimRig(cluster, seed);
    }

    public static SeedRun run(long seed, Build base) {
        return SeedRun.guarded(seed, () -> new RandomUpgrades(seed, base).play());
    }

    private SeedRun play() {
        rig.at(BEGINS_NS, this::operate); // It runs the world itself, inside the player's run.
        Report report;
        try {
            HostRecord record = Player.play(scenario, rig);
            record.tally().levelRaisedNs = raisedNs;
            report = Judge.judge(scenario, List.of(record), 0);
        } catch (RuntimeException | AssertionError bug) {
            return new SeedRun(seed, List.of(doing + ": " + SeedRun.describe(bug)), Map.of(), faults, 0);
        }
        violations.addAll(report.problems());
        SIGNS_OF_LEVEL_2.stream()
                .filter(figure -> report.details().getOrDefault(figure, 0.0) == 0)
                .forEach(figure -> violations.add("even after the raise, there was no " + figure));
        long handoffs = report.details().getOrDefault("handoffs", 0.0).longValue();
        return new SeedRun(seed, violations, report.values(), faults, handoffs);
    }

    private void operate() {
        open(STAGE, Sources.Holder.STAGE, STAGE_LISTENERS);
        open(RTP, Sources.Holder.LOCAL_RTP, 1);
        cluster.ok(new Write.CreateRoom(RECORDED).withRecording(true));
        Sources recorded = new Sources(cluster, _ -> cluster.client(), RECORDED, Sources.Holder.APP);
        FileJudge file = new FileJudge(cluster, RECORDED, Sources.Holder.APP, recorded.script);
        recorded.start(dice);
        runFor(3);
        ears.forEach(Ear::tally);

        List<List<Node>> anyOrder = new ArrayList<>(rollout.steps());
        Collections.shuffle(anyOrder, new Random(seed));
        roll("forward", rollout.steps(), next);
        roll("back", anyOrder, base);
        roll("forward again", rollout.steps(), next);
        raiseLevel();
        for (int i = 0; i < FAULTS_AFTER_THE_RAISE; i++) {
            suffer("after the raise");
        }

        cluster.ok(new Write.EndRoom(STAGE));
        cluster.ok(new Write.EndRoom(RTP));
        cluster.ok(new Write.EndRoom(RECORDED));
        if (rig.nowNs() > scenario.runNs()) {
            violations.add("the upgrade outlasted the show");
        }
        cluster.world().runFor(FILE_WITHIN_NS);
        RecordingInfo info =
                cluster.ok(new Read.ListRecordings(RECORDED, 0, 1)).recordings().getFirst();
        file.judge(info, storage, true).forEach(violation -> violations.add("the recording: " + violation));
        if (!info.file().whole()) {
            violations.add("the recording is not whole");
        }
    }

    private void open(String room, Sources.Holder holder, int listeners) {
        cluster.ok(new Write.CreateRoom(room));
        Sources voices = new Sources(cluster, _ -> cluster.client(), room, holder);
        voices.start(dice);
        for (int i = 0; i < listeners; i++) {
            SimProcess phone = cluster.client();
            String token = cluster.token("fan-" + i, room, Claims.Access.LISTENER);
            ears.add(new Ear(cluster.world(), voices.script));
            phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, ears.getLast()));
        }
    }

    private void roll(String way, List<List<Node>> steps, Build build) {
        for (List<Node> nodes : steps) {
            begin("rolling %s, at %s".formatted(way, names(nodes)));
            rollout.restart(nodes, build, dice.chance(0.5), (long) (dice.anySize(0.1, 1.5) * Timing.SECOND));
            settle(nodes);
            if (dice.chance(FAULTS_A_STEP) && faults < MOST_FAULTS_WHILE_ROLLING) {
                suffer(doing);
            }
        }
    }

    /** First in one cell. Afterwards a base build that lacks the level must stand aside, and do no harm. */
    private void raiseLevel() {
        begin("raising the level");
        int level = Levels.OWN.highest();
        for (String scope : List.of("cell-1", "")) {
            cluster.ok(new Write.RaiseLevel(scope, level));
            settle(List.of());
        }
        if (cluster.ok(new Read.GetCluster()).upgrade().level() != level) {
            violations.add("level " + level + " is not in force");
        }
        raisedNs = rig.nowNs();
        List<Node> nodes = rollout.steps().get(dice.whole(0, rollout.steps().size() - 1));
        begin("going back too late, at " + names(nodes));
        wasTooLate = baseLevel < level;
        rollout.restart(nodes, base, false, Timing.SECOND);
        runFor(3);
        Fit expected = wasTooLate ? Fit.TOO_OLD : Fit.FITS;
        cluster.ok(new Read.GetCluster()).nodes().stream()
                .filter(node -> names(nodes).contains(node.name()) && node.fit() != expected)
                .forEach(node -> violations.add("%s: %s is %s".formatted(doing, node.name(), node.fit())));
        rollout.restart(nodes, next, false, Timing.SECOND);
        settle(nodes);
    }

    private static List<String> names(List<Node> nodes) {
        return nodes.stream().map(Node::name).toList();
    }

    private void suffer(String when) {
        List<Node> nodes = cluster.layout().nodes();
        Node victim = nodes.get(dice.whole(0, nodes.size() - 1));
        Fault.Kind kind = Fault.Kind.valueOf(dice.oneOf("CRASH", "PAUSE", "DEAF_TO_SERVERS", "DISK_LOSS"));
        begin("%s, and %s of %s".formatted(when, kind, victim.name()));
        Injection fault =
                rig.injector().inject(Fault.of(kind, Fault.Target.MACHINE, Fault.Pick.RANDOM, 0), List.of(victim));
        faults++;
        runFor(dice.anySize(0.2, 3));
        fault.undo().run();
        settle(List.of(victim));
    }

    private void settle(List<Node> back) {
        rollout.awaitWell(back);
        cluster.ok(new Write.GrantFloor(RECORDED, Sources.name(++turns % 2)));
        for (Node node : cluster.layout().nodes()) {
            if (!wasTooLate && cluster.node(node.name()).counter("dropped_total:malformed") > 0) {
                throw new IllegalStateException(node.name() + " could not read a message");
            }
        }
        for (Ear ear : ears) {
            Ear.Tally tally = ear.tally();
            if (tally.gapMs() * Timing.MS > Budgets.GAP_NS || tally.repeats() > 0) {
                violations.add("%s, at %d s: a listener of the stage or of RTP had %s"
                        .formatted(doing, rig.nowNs() / Timing.SECOND, tally));
            }
        }
    }

    private void begin(String step) {
        doing = step;
        LOG.debug("{} ms: {}", rig.nowNs() / Timing.MS, step);
    }

    private void runFor(double seconds) {
        cluster.world().runFor((long) (seconds * Timing.SECOND));
    }
}
