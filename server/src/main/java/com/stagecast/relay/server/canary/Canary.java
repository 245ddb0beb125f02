package com.stagecast.relay.server.canary;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.media.roster.Peers;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.ListenerStats;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cell's canary: the SDK's own listener, which comes in by a door like any other and hears a real room. Every voice
 * server has one, on the voice thread, and in each cell one of them is awake.
 */
public final class Canary implements Machine {
    private static final long LOOK_EVERY_NS = Timing.SECOND;

    /** Longer than a failover or a change of rooms takes. */
    private static final long DEAF_AFTER_NS = 3 * Timing.SECOND;

    /** It then starts afresh in the best room, so that it also shows whether the cell still takes joins. */
    private static final long STAY_NS = 30 * Timing.SECOND;

    /** Of the rooms with listeners, and of all rooms. It bounds the time taken from the voice server. */
    private static final int ROOMS_COMPARED = 256;

    private final Env env;
    private final NodeContext context;
    private final CanaryTokens tokens;
    private final Catalog catalog;
    private final Peers peers;
    private @Nullable Visit visit;
    private long lookAtNs;
    private long wellNs;
    private long frameNs;

    private static final class Visit {
        final ListenerMachine listener;
        final long room;
        final long untilNs;
        long lostCounted;

        Visit(ListenerMachine listener, long room, long untilNs) {
            this.listener = listener;
            this.room = room;
            this.untilNs = untilNs;
        }
    }

    public Canary(Env env, NodeContext context, CanaryTokens tokens, VoiceServer voice) {
        this.env = env;
        this.context = context;
        this.tokens = tokens;
        catalog = voice.mesh().catalog();
        peers = voice.peers();
        wellNs = env.nowNs();
        lookAtNs = wellNs + DEAF_AFTER_NS; // A server that has just started has not yet heard of the others.
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        if (visit != null) {
            visit.listener.onDatagram(from, datagram);
        }
    }

    @Override
    public long onTick() {
        long nowNs = env.nowNs();
        if (nowNs >= lookAtNs) {
            lookAtNs = nowNs + LOOK_EVERY_NS;
            look(nowNs).show(env.counters());
        }
        return visit == null ? lookAtNs : Math.min(lookAtNs, visit.listener.onTick());
    }

    private CanaryState look(long nowNs) {
        boolean awake = peers.runsCanary();
        if (visit != null) {
            measure(visit, nowNs);
            if (!awake || isOver(visit, nowNs)) {
                visit.listener.leave();
                visit = null;
            }
        }
        if (visit == null && awake) {
            visit = bestRoom().map(room -> join(room, nowNs)).orElse(null);
        }
        if (visit == null) {
            wellNs = nowNs;
            env.counters().get("canary_frame_age_ms").set(0);
            return awake ? CanaryState.IDLE : CanaryState.NONE;
        } else if (nowNs - wellNs > DEAF_AFTER_NS) {
            return CanaryState.DEAF;
        }
        return nowNs - frameNs < DEAF_AFTER_NS ? CanaryState.HEARING : CanaryState.QUIET;
    }

    private void measure(Visit current, long nowNs) {
        ListenerStats stats = current.listener.stats();
        env.counters().get("canary_frames_lost_total").add(Math.max(0, stats.lost() - current.lostCounted));
        current.lostCounted = Math.max(current.lostCounted, stats.lost());
        env.counters().get("canary_frame_age_ms").set(stats.ageNs() / Timing.MS);
        wellNs = current.listener.state() == ListenerState.LISTENING ? nowNs : wellNs;
    }

    private boolean isOver(Visit current, long nowNs) {
        Room room = catalog.room(current.room);
        return nowNs >= current.untilNs
                || current.listener.state() == ListenerState.ENDED
                || room == null
                || !isOpenHere(room);
    }

    /** The cell's biggest room with a speaker, which costs the cell no stream that it did not have. */
    private Optional<Room> bestRoom() {
        return Stream.concat(
                        peers.rooms()
                                .limit(ROOMS_COMPARED)
                                .mapToObj(catalog::room)
                                .flatMap(Stream::ofNullable),
                        catalog.rooms().values().stream().limit(ROOMS_COMPARED))
                .filter(this::isOpenHere)
                .max(Comparator.comparing((Room room) -> !room.floor().speaker().isEmpty())
                        .thenComparingInt(room -> peers.listeners(room.id())));
    }

    private boolean isOpenHere(Room room) {
        Cell cell = catalog.cell(context.self().cell());
        return cell != null && cell.drainByMs() == 0 && room.allows(cell.name());
    }

    private Visit join(Room room, long nowNs) {
        String cell = context.self().cell();
        List<Address> servers = catalog.nodes(Role.VOICE, cell).stream()
                .map(node -> node.addressOf(Role.VOICE))
                .toList();
        Counter frames = env.counters().get("canary_frames_total");
        ListenerMachine listener = new ListenerMachine(
                new Cage(env, Set.copyOf(servers), new Counters()),
                new Relay(servers, context.identity().trust()),
                tokens.mint(room.name()),
                ListenerOptions.DEFAULT.preferring(cell),
                _ -> {
                    frames.increment();
                    frameNs = env.nowNs();
                });
        return new Visit(listener, room.id(), nowNs + STAY_NS);
    }
}
