package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * A seed's schedule for a holder with two sources, on three hosts that fail one at a time. A scenario can describe neither
 * second sources nor one-way links, so this plays and judges itself, in the simulation only.
 */
public final class RandomSources {
    private static final String ROOM = "final";
    private static final int LISTENERS = 3;
    private static final int FAULTS = 4;
    private static final long MOST_GAP_MS = 500;

    /** Time for a lane with no spare to get its broker back. */
    private static final double SETTLE_S = 6;

    private final long seed;
    private final Dice dice;
    private final SimCluster cluster;
    private final Hosts hosts;
    private final Holder holder;
    private final Script script;
    private final List<Ear> ears = new ArrayList<>();

    private enum Holder {
        STAGE,
        MAIN_AND_BACKUP,
        STAGE_WITH_A_BACKUP,
        TWO_WAYS,
        TWINS
    }

    private RandomSources(long seed) {
        this.seed = seed;
        dice = new Dice(seed);
        cluster = SimCluster.start(Scale.of(1, Hosts.COUNT, 100), seed);
        hosts = new Hosts(cluster);
        holder = Holder.values()[Math.floorMod(seed, Holder.values().length)];
        script = isStage() ? new Script.Tones() : new Script.Counting();
    }

    public static SeedRun run(long seed) {
        return SeedRun.guarded(seed, () -> new RandomSources(seed).play());
    }

    private SeedRun play() {
        openRoom();
        List<String> violations = new ArrayList<>();
        Map<Key, Double> values = new EnumMap<>(Key.class);
        for (int i = 0; i < FAULTS; i++) {
            HostFault fault = HostFault.draw(dice);
            String when = "%s, at %d ms, %s: ".formatted(holder, cluster.world().nowNs() / Timing.MS, fault);
            fault.begin(hosts, cluster);
            runFor(fault.forS());
            fault.end(hosts, cluster);
            runFor(SETTLE_S);
            for (Ear ear : ears) {
                Ear.Tally tally = ear.tally();
                values.merge(Key.DELIVERIES, (double) tally.frames(), Double::sum);
                values.merge(Key.GAP_MS, (double) tally.gapMs(), Math::max);
                if (tally.gapMs() > MOST_GAP_MS) {
                    violations.add(when + "a voice was missing for " + tally.gapMs() + " ms");
                }
                if (tally.repeats() > 0) {
                    violations.add(when + "sound was played twice");
                }
            }
            Read.SpeakerPage speakers = cluster.ok(new Read.ListSpeakers(ROOM, "", 10));
            if (speakers.air() != Read.Air.ON_AIR) {
                violations.add(when + "afterwards the room's air was " + speakers.air());
            }
        }
        return new SeedRun(seed, violations.stream().distinct().toList(), values, FAULTS, 0);
    }

    private void openRoom() {
        cluster.ok(new Write.CreateRoom(ROOM));
        if (isStage()) {
            cluster.ok(new Write.SetStage(ROOM, List.of(new StageVoice(name(0)), new StageVoice(name(1)))));
            speak(1, Hosts.OUTSIDE, SpeakerOptions.DEFAULT);
        } else {
            cluster.ok(new Write.GrantFloor(ROOM, name(0)));
        }
        if (holder == Holder.STAGE) {
            speak(0, Hosts.OUTSIDE, SpeakerOptions.DEFAULT);
        } else {
            int first = dice.whole(0, Hosts.COUNT - 1);
            takeIn(first, false);
            runFor(1);
            takeIn((first + dice.whole(1, Hosts.COUNT - 1)) % Hosts.COUNT, true);
        }
        while (ears.size() < LISTENERS) {
            SimProcess phone = cluster.client();
            String token = cluster.token("fan-" + ears.size(), ROOM, Claims.Access.LISTENER);
            ears.add(new Ear(cluster.world(), script));
            phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, ears.getLast()));
        }
        runFor(dice.between(3, 4));
        ears.forEach(Ear::tally);
    }

    /** A source as a voice node makes it for an encoder. */
    private void takeIn(int host, boolean isSecond) {
        long source = holder == Holder.TWINS ? 1 : 0;
        long app = holder == Holder.TWO_WAYS ? 1 : 0;
        Origin origin = new Origin("host-" + host, app, app != 0 && isSecond);
        speak(0, host, new SpeakerOptions(source, true, 0, origin, SpeakerOptions.ANY_GRANT));
    }

    private void speak(int voice, int host, SpeakerOptions options) {
        SimProcess process = hosts.spawnOn(host);
        String token = cluster.token(name(voice), ROOM, Claims.Access.SPEAKER);
        talk(
                voice,
                process,
                process.run(new SpeakerMachine(process, cluster.relay(), token, options, new SpeakerEvents() {})));
    }

    /** All sources of a voice have the same packet at the same moment. */
    private void talk(int voice, SimProcess process, SpeakerMachine speaker) {
        long frameNs = Script.FRAME_US * 1000L;
        long count = cluster.world().nowNs() / frameNs;
        process.post(() -> speaker.send(
                count, count * Script.FRAME_US, script.packet(voice, count), Script.FRAME_US, process.nowNs()));
        cluster.world().after((count + 1) * frameNs - cluster.world().nowNs(), () -> talk(voice, process, speaker));
    }

    private boolean isStage() {
        return holder == Holder.STAGE || holder == Holder.STAGE_WITH_A_BACKUP;
    }

    private static String name(int voice) {
        return "voice-" + voice;
    }

    private void runFor(double seconds) {
        cluster.world().runFor((long) (seconds * Timing.SECOND));
    }
}
