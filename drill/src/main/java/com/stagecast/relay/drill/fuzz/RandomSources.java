package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimMixers;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * A seed's schedule for a holder with two sources or {@code speak --rtp}, on three hosts that fail one at a time. A scenario can describe neither
 * second sources nor one-way links, so this plays and judges itself, in the simulation only.
 */
public final class RandomSources {
    private static final String ROOM = "final";
    private static final int LISTENERS = 3;
    private static final int FAULTS = 4;

    /** After each, the other mixer is live. So the second is survived only if the first was repaired. */
    private static final int MIXER_FAULTS = 2;

    private static final long MOST_GAP_MS = 500;

    /** Time for a lane with no spare to get its broker back. */
    private static final double SETTLE_S = 6;

    private final long seed;
    private final Dice dice;
    private final SimCluster cluster;
    private final Hosts hosts;
    private final Sources.Holder holder;
    private final Sources sources;
    private final List<Ear> ears = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private final Map<Key, Double> values = new EnumMap<>(Key.class);

    /** For how long the holder's only encoder gave nothing. */
    private long excusedMs;

    private RandomSources(long seed) {
        this.seed = seed;
        dice = new Dice(seed);
        cluster = SimCluster.start(Scale.of(1, Hosts.COUNT, 100), seed);
        hosts = new Hosts(cluster);
        holder = switch (Math.floorMod(seed, 20)) {
            case 9 -> Sources.Holder.LOCAL_RTP;
            case 19 -> Sources.Holder.TWO_LOCAL_RTP;
            default -> Sources.Holder.withTwoSources(seed);
        };
        sources = new Sources(cluster, hosts, ROOM, holder);
    }

    public static SeedRun run(long seed) {
        return SeedRun.guarded(seed, () -> new RandomSources(seed).play());
    }

    private SeedRun play() {
        openRoom();
        for (int i = 0; i < FAULTS; i++) {
            HostFault fault = HostFault.draw(dice);
            suffer(fault.toString(), () -> fault.begin(hosts, cluster), fault.forS(), () -> fault.end(hosts, cluster));
        }
        int mixerFaults = holder.isStage() ? MIXER_FAULTS : 0;
        for (int i = 0; i < mixerFaults; i++) {
            harmLiveMixer();
        }
        sources.encoders.forEach(this::harm);
        int faults = FAULTS + mixerFaults + sources.encoders.size();
        return new SeedRun(seed, violations.stream().distinct().toList(), values, faults, 0);
    }

    private void harm(LocalEncoder encoder) {
        double forS = dice.anySize(0.2, 8);
        excusedMs = holder == Sources.Holder.LOCAL_RTP ? (long) (1000 * forS) : 0;
        String how = dice.oneOf("stalls", "pauses", "restarts");
        if (how.equals("stalls")) {
            suffer("speak --rtp stalls", encoder.process::pause, forS, encoder.process::resume);
            return;
        }
        suffer("an encoder " + how, () -> encoder.isCaptureStopped = true, forS, () -> {
            encoder.isCaptureStopped = false;
            if (how.equals("restarts")) {
                encoder.restart();
            }
        });
    }

    private void harmLiveMixer() {
        String node = speakers().speakers().stream()
                .filter(speaker -> speaker.participant().equals(Names.STAGE))
                .findFirst()
                .orElseThrow()
                .sources()
                .getFirst()
                .node();
        SimMixers workers = cluster.node(node).mixerWorkers();
        boolean crashes = dice.whole(0, 1) == 0;
        suffer(
                "the mixers' process of %s %s".formatted(node, crashes ? "crashes" : "stalls"),
                crashes ? workers::crash : () -> workers.setStalled(true),
                dice.anySize(0.2, 8),
                () -> workers.setStalled(false));
    }

    private void suffer(String fault, Runnable begin, double forS, Runnable end) {
        String when = "%s, at %d ms, %s: ".formatted(holder, cluster.world().nowNs() / Timing.MS, fault);
        begin.run();
        runFor(forS);
        end.run();
        runFor(SETTLE_S);
        for (Ear ear : ears) {
            Ear.Tally tally = ear.tally();
            values.merge(Key.DELIVERIES, (double) tally.frames(), Double::sum);
            values.merge(Key.GAP_MS, (double) tally.gapMs() - excusedMs, Math::max);
            if (tally.gapMs() > MOST_GAP_MS + excusedMs) {
                violations.add(when + "a voice was missing for " + tally.gapMs() + " ms");
            }
            if (holder.isLocalRtp() && tally.ageMs() > Timing.MAX_AGE_NS / Timing.MS) {
                violations.add(when + "sound was played " + tally.ageMs() + " ms after its capture");
            }
            if (tally.repeats() > 0) {
                violations.add(when + "sound was played twice");
            }
        }
        Read.Air air = speakers().air();
        if (air != Read.Air.ON_AIR) {
            violations.add(when + "afterwards the room's air was " + air);
        }
    }

    private Read.SpeakerPage speakers() {
        return cluster.ok(new Read.ListSpeakers(ROOM, "", 10));
    }

    private void openRoom() {
        cluster.ok(new Write.CreateRoom(ROOM));
        sources.start(dice);
        while (ears.size() < LISTENERS) {
            SimProcess phone = cluster.client();
            String token = cluster.token("fan-" + ears.size(), ROOM, Claims.Access.LISTENER);
            ears.add(new Ear(cluster.world(), sources.script));
            phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, ears.getLast()));
        }
        runFor(dice.between(3, 4));
        ears.forEach(Ear::tally);
    }

    private void runFor(double seconds) {
        cluster.world().runFor((long) (seconds * Timing.SECOND));
    }
}
