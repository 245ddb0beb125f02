package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds the keys of other servers' players, and sends to them, unasked, when their owner's heartbeat stops. */
final class Standby {
    /** Until then a takeover is undone by the owner's next heartbeat, so a false alarm costs nothing. */
    static final long TAKE_FOR_GOOD_NS = 2 * Timing.SECOND;

    /** Two heartbeats missed, and half of a third. */
    static final long SUSPECT_AFTER_NS = 5 * Heartbeat.INTERVAL_NS / 2;

    private static final long LOOK_INTERVAL_NS = 5 * Timing.MS;

    final Env env;
    final VoiceServer voice;
    final WebRtcPort port;

    private final SendQueue queue;
    private final Long2ObjectMap<Ward> wards = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<StandbyCohort> cohorts = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<String, Long> beatNsByOwner = new HashMap<>();
    private long lookedNs;

    Standby(Env env, VoiceServer voice, WebRtcPort port, SendQueue queue) {
        this.queue = queue;
        this.env = env;
        this.voice = voice;
        this.port = port;
    }

    void onMessage(Link from, Message kind, long id, Reader in) {
        if (kind == Message.BEAT) {
            onBeat(from, in);
            return;
        }
        Ward ward = wards.get(id);
        boolean taken = switch (kind) {
            case EXPECT -> ward != null || expect(from, in.u64(), in.varint(), IceCredentials.read(in));
            case KEYS -> ward != null && ward.onKeys(in);
            default -> ward == null || ward.onEndedByOwner();
        };
        if (taken) {
            from.send(Message.RECEIVED.about(id).choice(kind));
        }
    }

    long onTick(long nowNs) {
        if (cohorts.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNs - lookedNs >= LOOK_INTERVAL_NS) {
            // Silence counts only up to the last look: the socket has been read since, so a stall of ours is no alarm.
            for (StandbyCohort cohort : List.copyOf(cohorts.values())) {
                cohort.tend(lookedNs - beatNsByOwner.getOrDefault(cohort.owner.node(), lookedNs), nowNs);
            }
            lookedNs = nowNs;
        }
        return lookedNs + LOOK_INTERVAL_NS;
    }

    void remove(Ward ward, StandbyCohort cohort) {
        wards.remove(ward.id());
        env.counters().get("whep_standing_by").set(wards.size());
        cohort.wards.remove(ward);
        if (cohort.wards.isEmpty()) {
            cohort.close();
            cohorts.remove(cohort.stream.id);
            if (cohorts.values().stream().noneMatch(other -> other.owner.node().equals(cohort.owner.node()))) {
                beatNsByOwner.remove(cohort.owner.node());
            }
        }
    }

    private boolean expect(Link owner, long cohortId, long room, IceCredentials credentials) {
        StandbyCohort cohort = cohorts.get(cohortId);
        if (wards.size() >= voice.peers().mostStandbys() || (cohort != null && cohort.isTakenForGood())) {
            return false;
        }
        if (cohort == null) {
            cohort = new StandbyCohort(env, voice, queue, owner, cohortId, room);
            cohorts.put(cohortId, cohort);
            beatNsByOwner.putIfAbsent(owner.node(), env.nowNs());
        }
        Ward ward = new Ward(this, cohort, credentials);
        cohort.wards.add(ward);
        wards.put(ward.id(), ward);
        env.counters().get("whep_standing_by").set(wards.size());
        return true;
    }

    private void onBeat(Link from, Reader in) {
        beatNsByOwner.replace(from.node(), env.nowNs());
        while (in.remaining() > 0) {
            StandbyCohort cohort = cohorts.get(in.u64());
            Cohort.Mark mark = Cohort.Mark.read(in, env.nowNs());
            if (cohort != null) {
                cohort.onMark(mark);
            }
        }
    }
}
