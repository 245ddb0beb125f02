package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The apps and encoders that speak a {@link Script} in one room. */
final class Sources {
    final Script script;
    final List<LocalEncoder> encoders = new ArrayList<>();
    boolean areTalking = true;

    private final SimCluster cluster;
    private final IntFunction<SimProcess> spawnOnHost;
    private final String room;
    private final Holder holder;
    private long latestCount;
    private long pausedFor;
    private boolean isPaused;

    enum Holder {
        STAGE,
        MAIN_AND_BACKUP,
        STAGE_WITH_A_BACKUP,
        TWO_WAYS,
        TWINS,
        /** The first of two apps that may take turns. Each kind above has two sources. */
        APP,
        /** One encoder, beside {@code speak --rtp} on a host outside the cluster. */
        LOCAL_RTP,
        /** A main and a backup of that kind, on two of the cluster's hosts. */
        TWO_LOCAL_RTP;

        static Holder withTwoSources(long seed) {
            return values()[Math.floorMod(seed, APP.ordinal())];
        }

        boolean isLocalRtp() {
            return this == LOCAL_RTP || this == TWO_LOCAL_RTP;
        }

        boolean isStage() {
            return this == STAGE || this == STAGE_WITH_A_BACKUP;
        }
    }

    Sources(SimCluster cluster, Hosts hosts, String room, Holder holder) {
        this(cluster, hosts::spawnOn, room, holder);
    }

    Sources(SimCluster cluster, IntFunction<SimProcess> spawnOnHost, String room, Holder holder) {
        this.cluster = cluster;
        this.spawnOnHost = spawnOnHost;
        this.room = room;
        this.holder = holder;
        script = holder.isStage() ? new Script.Tones() : new Script.Counting();
    }

    static String name(int voice) {
        return "voice-" + voice;
    }

    /** Gives the holder the floor, and starts its sources. */
    void start(Dice dice) {
        if (holder.isStage()) {
            cluster.ok(new Write.SetStage(room, List.of(new StageVoice(name(0)), new StageVoice(name(1)))));
        } else {
            cluster.ok(new Write.GrantFloor(room, name(0)));
        }
        if (holder.isStage() || holder == Holder.APP) {
            speak(1, Hosts.OUTSIDE, SpeakerOptions.DEFAULT);
        }
        if (holder == Holder.STAGE || holder == Holder.APP) {
            speak(0, Hosts.OUTSIDE, SpeakerOptions.DEFAULT);
        } else if (holder == Holder.LOCAL_RTP) {
            takeIn(Hosts.OUTSIDE, false);
        } else {
            int first = dice.whole(0, Hosts.COUNT - 1);
            takeIn(first, false);
            cluster.world().runFor(Timing.SECOND);
            takeIn((first + dice.whole(1, Hosts.COUNT - 1)) % Hosts.COUNT, true);
        }
    }

    /** A source as a voice node, or {@code speak --rtp}, makes it for an encoder. */
    private void takeIn(int host, boolean isSecond) {
        if (holder.isLocalRtp()) {
            String token = cluster.token(name(0), room, Claims.Access.SPEAKER);
            encoders.add(new LocalEncoder(cluster, spawnOnHost.apply(host), token, script));
            return;
        }
        long source = holder == Holder.TWINS ? 1 : 0;
        long app = holder == Holder.TWO_WAYS ? 1 : 0;
        Origin origin = new Origin("host-" + host, app, app != 0 && isSecond);
        speak(0, host, new SpeakerOptions(source, true, 0, origin, SpeakerOptions.ANY_GRANT));
    }

    private void speak(int voice, int host, SpeakerOptions options) {
        SimProcess process = spawnOnHost.apply(host);
        String token = cluster.token(name(voice), room, Claims.Access.SPEAKER);
        talk(
                voice,
                process,
                process.run(new SpeakerMachine(process, cluster.relay(), token, options, new SpeakerEvents() {})));
    }

    /** All sources of a voice have the same packet at the same moment. Their numbers skip no pause. */
    private void talk(int voice, SimProcess process, SpeakerMachine speaker) {
        long frameNs = Script.FRAME_US * 1000L;
        long count = cluster.world().nowNs() / frameNs;
        pausedFor += count > latestCount && !areTalking ? 1 : 0;
        isPaused = count > latestCount ? !areTalking : isPaused;
        latestCount = count;
        long number = count - pausedFor;
        if (!isPaused) {
            process.post(() -> speaker.send(
                    number, count * Script.FRAME_US, script.packet(voice, count), Script.FRAME_US, process.nowNs()));
        }
        cluster.world().after((count + 1) * frameNs - cluster.world().nowNs(), () -> talk(voice, process, speaker));
    }
}
