package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.roster.Peers;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Shows the rooms that cost this server most: each one's bitrate as spoken, and that times its listeners here. */
public final class Egress {
    private static final long LOOK_EVERY_NS = 5 * Timing.SECOND;

    /** A series for every room would swamp the monitoring. */
    private static final int ROOMS_SHOWN = 5;

    private final Counters counters;
    private final Audiences audiences;
    private final Peers peers;
    private final Catalog catalog;
    private Set<String> shown = Set.of();
    private long lookAtNs;

    private record Cost(long room, double kbitPerS, int listeners) {
        double egress() {
            return kbitPerS * listeners;
        }
    }

    public Egress(Counters counters, Audiences audiences, Peers peers, Catalog catalog) {
        this.counters = counters;
        this.audiences = audiences;
        this.peers = peers;
        this.catalog = catalog;
    }

    public void step(long nowNs) {
        if (nowNs < lookAtNs) {
            return;
        }
        lookAtNs = nowNs + LOOK_EVERY_NS;
        Set<String> before = shown;
        shown = new HashSet<>();
        costs(nowNs).stream()
                .sorted(Comparator.comparingDouble(Cost::egress).reversed())
                .limit(ROOMS_SHOWN)
                .forEach(this::show);
        before.stream().filter(name -> !shown.contains(name)).forEach(counters::remove);
    }

    private List<Cost> costs(long nowNs) {
        List<Cost> costs = new ArrayList<>();
        for (Long2IntMap.Entry room : Long2IntMaps.fastIterable(peers.listenersHere())) {
            Audience audience = audiences.find(room.getLongKey());
            if (audience == null) {
                continue;
            }
            long audioBytes = audience.takeAudioBytes();
            if (audience.weighedNs != 0 && audioBytes > 0) {
                double kbitPerS = 8.0 * audioBytes * Timing.MS / (nowNs - audience.weighedNs);
                costs.add(new Cost(audience.room, kbitPerS, room.getIntValue()));
            }

            audience.weighedNs = nowNs;
        }
        return costs;
    }

    private void show(Cost cost) {
        Room room = catalog.room(cost.room());
        if (room != null) {
            set("room_kbit_s:" + room.name(), cost.kbitPerS());
            set("room_egress_kbit_s:" + room.name(), cost.egress());
        }
    }

    private void set(String name, double value) {
        counters.get(name).set(Math.round(value));
        shown.add(name);
    }
}
