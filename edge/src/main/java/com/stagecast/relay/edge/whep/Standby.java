package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.media.roll.Absences;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** Holds the keys of other servers' players, and sends to them, unasked, when their owner misses the cell's roll call or must leave before this server. */
final class Standby implements Absences.Watcher {
    /** Each of a player's two servers waits this long for the other, before it gives that up. */
    static final long LONGEST_STALL_NS = 2 * Timing.SECOND;

    /** A notice of absence does not wait for this. */
    static final long LOOK_INTERVAL_NS = 20 * Timing.MS;

    final Env env;
    final VoiceServer voice;
    final WebRtcPort port;
    final Outbox outbox;

    private final Playback playback;
    private final String self;

    private final Long2ObjectMap<Ward> wards = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<StandbyCohort> cohorts = new Long2ObjectLinkedOpenHashMap<>();
    private long lookAtNs;

    Standby(Playback playback, String self, VoiceServer voice) {
        this.playback = playback;
        this.self = self;

        this.voice = voice;
        env = playback.env;
        port = playback.port;
        outbox = playback.outbox;
        voice.absences().watch(this);
        voice.absences().attendWhile(() -> !cohorts.isEmpty());
    }

    @Override
    public void onAbsent(String server, long owedSinceNs) {
        lookAtNs = env.nowNs();
    }

    @Override
    public void onPresent(String server, boolean restarted) {}

    /** Not if it drains, unless the owner must stop even sooner. */
    boolean isWorthAShare(String owner) {
        return deadlineMs(self) == Long.MAX_VALUE || outlasts(owner);
    }

    /** A player belongs with the server that a drain leaves more time. */
    private boolean outlasts(String other) {
        return deadlineMs(self) > deadlineMs(other);
    }

    private long deadlineMs(String server) {
        Node node = voice.mesh().catalog().node(server);
        return node == null || node.drainByMs() == 0 ? Long.MAX_VALUE : node.drainByMs();
    }

    void onMessage(Link from, Message kind, long id, Reader in) {
        if (kind == Message.MARKS) {
            onMarks(from, id, in);
            return;
        }
        Ward ward = wards.get(id);
        boolean taken = switch (kind) {
            case EXPECT ->
                expect(from, Cohort.Terms.read(in), IceCredentials.read(in), in.text(), in.list(Reader::address));
            case KEYS -> ward != null && ward.onKeys(in);
            default -> {
                if (ward != null) {
                    ward.end();
                }
                yield true;
            }
        };
        if (taken) {
            from.send(Message.RECEIVED.about(id).choice(kind));
        }
    }

    void onOwnersStart(long id, Timeline start) {
        StandbyCohort cohort = cohorts.get(id);
        if (cohort != null) {
            cohort.stream.onStart(start);
        }
    }

    long onTick(long nowNs) {
        if (cohorts.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= lookAtNs) {
            lookAtNs = nowNs + LOOK_INTERVAL_NS;
            for (StandbyCohort cohort : List.copyOf(cohorts.values())) {
                String owner = cohort.owner;
                if (cohort.tend(voice.absences().isAbsent(owner), outlasts(owner), nowNs)) {
                    playback.adopt(cohort);
                }
            }
        }
        return lookAtNs;
    }

    void remove(Ward ward, StandbyCohort cohort) {
        wards.remove(ward.id());
        playback.resources.stopStandingBy(ward.name);
        env.counters().get("whep_standing_by").set(wards.size());
        cohort.wards.remove(ward);
        if (cohort.wards.isEmpty()) {
            cohort.close();
            cohorts.remove(cohort.stream.id);
        }
    }

    /** A server has one part in a cohort at a time, which is what lets the other tell its earlier parts for ended. */
    private boolean expect(
            Link owner, Cohort.Terms terms, IceCredentials credentials, String name, List<Address> addresses) {
        Ward known = wards.get(credentials.id());
        if (known != null) {
            known.onExpected(addresses);
            return true;
        }
        if (wards.size() >= voice.peers().mostStandbys() || playback.owns(terms.id(), credentials.id())) {
            return false;
        }
        StandbyCohort cohort = cohorts.get(terms.id());
        if (cohort == null) {
            cohort = new StandbyCohort(env, voice, playback.timers, playback.nextTransmitter(), owner, terms);
            cohorts.put(terms.id(), cohort);
        }
        Ward ward = new Ward(this, cohort, credentials, name);
        playback.resources.standBy(
                name, new Resources.StandingBy(terms.room(), cohort.stream.rtp(cohort.owner), ward::end));
        cohort.wards.add(ward);
        wards.put(ward.id(), ward);
        env.counters().get("whep_standing_by").set(wards.size());
        ward.onExpected(addresses);
        return true;
    }

    private void onMarks(Link from, long sentUs, Reader in) {
        long sentNs = from.clock().isKnown() ? from.clock().earliestLocalNs(sentUs, env.nowNs()) : Long.MIN_VALUE;
        while (in.remaining() > 0) {
            long id = in.u64();
            StandbyCohort cohort = cohorts.get(id);
            long reportedUs = in.varint();
            Cohort.Mark mark = Cohort.Mark.read(in, env.nowNs());
            if (cohort != null) {
                cohort.onMark(mark, sentNs, reportedUs * 1000);
            } else {
                playback.onStaleMark(from, id, mark);
            }
        }
    }
}
