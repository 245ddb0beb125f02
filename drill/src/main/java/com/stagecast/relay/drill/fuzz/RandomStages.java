package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.judge.Voices;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Voice;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A seed's schedule for a conversation that is heard as tracks. Up to twelve voices talk when they like, the stage keeps changing, and
 * the three {@link Hosts} fail one at a time. {@link Voices} judges it.
 */
public final class RandomStages {
    private static final String ROOM = "talk";
    private static final int LISTENERS = 3;
    private static final int FAULTS = 3;
    private static final long FRAME_NS = Script.FRAME_US * 1000L;
    private static final int SILENCE_DB = -80;

    /** Time for a lane with no spare to get its broker back. */
    private static final double SETTLE_S = 6;

    private final long seed;
    private final Dice dice;
    private final SimCluster cluster;
    private final Hosts hosts;
    private final Voices judge;
    private final List<Talker> talkers = new ArrayList<>();
    private List<StageVoice> stage = List.of();
    private boolean stageIsSettled = true;
    private int calls;
    private int openCalls;
    private long answeredNs;

    private RandomStages(long seed) {
        this.seed = seed;
        dice = new Dice(seed);
        Servers servers = new Servers(Servers.DEFAULT.perMachine(), dice.chance(0.3) ? 3 : 0, 0, dice.whole(1, 2));
        cluster = SimCluster.start(Scale.of(1, Hosts.COUNT, 100).with(servers), seed);
        hosts = new Hosts(cluster);
        judge = new Voices(this::nowNs);
    }

    public static SeedRun run(long seed) {
        return SeedRun.guarded(seed, () -> new RandomStages(seed).play());
    }

    private SeedRun play() {
        openRoom();
        List<String> violations = new ArrayList<>();
        for (int i = 0; i < FAULTS; i++) {
            HostFault fault = HostFault.draw(dice);
            String when = ", after %s at %d ms".formatted(fault, nowNs() / Timing.MS);
            fault.begin(hosts, cluster);
            runFor(fault.forS());
            fault.end(hosts, cluster);
            runFor(SETTLE_S);
            judge.takeViolations().forEach(each -> violations.add(each + when));
            if (nowNs() - answeredNs > SETTLE_S * Timing.SECOND) {
                violations.add("no call was answered" + when);
            }
        }
        Map<Key, Double> values =
                Map.of(Key.DELIVERIES, (double) judge.frames(), Key.GAP_MS, (double) judge.longestGapMs());
        return new SeedRun(seed, violations, values, FAULTS, calls);
    }

    private void openRoom() {
        cluster.ok(new Write.CreateRoom(ROOM));
        for (int count = dice.whole(2, Stage.MAX_VOICES); talkers.size() < count; ) {
            talkers.add(new Talker(talkers.size(), Math.min(0.7, 1.5 / count)));
        }
        for (int i = 0; i < LISTENERS; i++) {
            listen("fan-" + i, new Ear(judge.newEar()));
        }
        if (dice.chance(0.25)) {
            listen("released-app", _ -> {}); // for which the stage is mixed too
        }
        runFor(2);
        talk();
        change();
        runFor(dice.between(3, 4));
    }

    private void listen(String name, ListenerEvents events) {
        SimProcess phone = cluster.client();
        String token = cluster.token(name, ROOM, Claims.Access.LISTENER);
        phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, events));
    }

    private void talk() {
        talkers.forEach(Talker::talk);
        judge.look();
        cluster.world().after(FRAME_NS, this::talk);
    }

    /** Now and then two calls race, and a third says how it ends. */
    private void change() {
        if (dice.chance(0.15)) {
            Runnable last = () -> {
                if (openCalls == 0) {
                    call(false, this::changeLater);
                }
            };
            call(true, last);
            openCalls++;
            cluster.world().after(dice.whole(1, 400) * Timing.MS, () -> {
                call(true, last);
                openCalls--;
            });
        } else {
            call(false, this::changeLater);
        }
    }

    private void changeLater() {
        cluster.world().after((long) (dice.anySize(0.05, 4) * Timing.SECOND), this::change);
    }

    private void call(boolean races, Runnable then) {
        String holder = Sources.name(dice.whole(0, talkers.size() - 1));
        List<StageVoice> wanted = dice.chance(0.1) ? List.of() : nextStage();
        stage = wanted;
        judge.onCall(wanted, holder, !races && stageIsSettled);
        stageIsSettled = !races;
        openCalls++;
        repeat(
                "change-" + calls++,
                wanted.isEmpty() ? new Write.GrantFloor(ROOM, holder) : new Write.SetStage(ROOM, wanted),
                () -> {
                    openCalls--;
                    answeredNs = nowNs();
                    if (!races) {
                        judge.onAnswer(wanted, holder);
                    }
                    then.run();
                });
    }

    private void repeat(String key, Write<?> write, Runnable answered) {
        cluster.call(key, write, answer -> {
            if (answer instanceof Answer.Ok) {
                answered.run();
            } else {
                cluster.world().after(100 * Timing.MS, () -> repeat(key, write, answered));
            }
        });
    }

    /** Most voices stay as they are. */
    private List<StageVoice> nextStage() {
        List<StageVoice> next = new ArrayList<>();
        for (Talker talker : talkers) {
            StageVoice old = stage.stream()
                    .filter(voice -> voice.participant().equals(talker.name))
                    .findAny()
                    .orElse(null);
            if (old != null && dice.chance(0.8)) {
                next.add(old);
            } else if (dice.chance(0.5)) {
                next.add(new StageVoice(talker.name, dice.whole(-12, 6), dice.chance(0.15)));
            }
        }
        return next.isEmpty() ? nextStage() : next;
    }

    private long nowNs() {
        return cluster.world().nowNs();
    }

    private void runFor(double seconds) {
        cluster.world().runFor((long) (seconds * Timing.SECOND));
    }

    /** An app that states its levels, or now and then an encoder with a backup, which states none and never pauses. */
    private final class Talker {
        final String name;
        private final int number;
        private final double share;
        private final boolean isEncoder;
        private final int db = dice.whole(-35, -10);
        private final List<Source> sources = new ArrayList<>();
        private boolean talks;
        private long turnEndsNs;
        private long count;

        private record Source(SimProcess process, SpeakerMachine machine) {}

        Talker(int number, double share) {
            this.number = number;
            this.share = share;
            name = Sources.name(number);
            isEncoder = number == 0 && dice.chance(0.3);
            if (isEncoder) {
                int host = dice.whole(0, Hosts.COUNT - 1);
                for (int each : List.of(host, (host + dice.whole(1, Hosts.COUNT - 1)) % Hosts.COUNT)) {
                    Origin origin = new Origin("host-" + each, 0, false);
                    connect(each, new SpeakerOptions(0, true, 0, origin, SpeakerOptions.ANY_GRANT));
                }
            } else {
                connect(Hosts.OUTSIDE, SpeakerOptions.DEFAULT);
            }
        }

        private void connect(int host, SpeakerOptions options) {
            SimProcess process = hosts.spawnOn(host);
            String token = cluster.token(name, ROOM, Claims.Access.SPEAKER);
            sources.add(new Source(
                    process,
                    process.run(new SpeakerMachine(process, cluster.relay(), token, options, new SpeakerEvents() {}))));
        }

        void talk() {
            if (nowNs() >= turnEndsNs) {
                talks = isEncoder || dice.chance(share);
                turnEndsNs = nowNs() + (long) (dice.anySize(0.3, 8) * Timing.SECOND);
                judge.onTalking(name, talks);
            }
            byte[] packet = ByteBuffer.allocate(40)
                    .put(Encoder.silence()[0])
                    .put((byte) number)
                    .putLong(nowNs())
                    .array();
            int level = Track.level(talks ? db : SILENCE_DB);
            long own = ++count;
            for (Source each : sources) {
                each.process.post(() -> {
                    if (isEncoder) {
                        each.machine.send(own, own * Script.FRAME_US, packet, Script.FRAME_US, each.process.nowNs());
                    } else {
                        each.machine.send(packet, Script.FRAME_US, each.process.nowNs(), level);
                    }
                });
            }
        }
    }

    private record Ear(Voices.Ear judged) implements ListenerEvents {
        @Override
        public boolean wantsVoices() {
            return true;
        }

        @Override
        public void onVoice(Voice voice, Frame frame) {
            String name = Sources.name(frame.payload()[1]);
            if (!voice.participant().isEmpty() && !voice.participant().equals(name)) {
                throw new AssertionError(name + " was named " + voice.participant());
            }
            judged.onTrack(
                    name, voice.gainDb(), ByteBuffer.wrap(frame.payload()).getLong(2));
        }

        @Override
        public void onFrame(Frame frame) {
            if (frame.payload().length != 40) {
                throw new AssertionError("a listener of tracks was sent the mix");
            }
            judged.onLoneFrame(
                    Sources.name(frame.payload()[1]),
                    ByteBuffer.wrap(frame.payload()).getLong(2));
        }
    }
}
