package com.stagecast.relay.control.registry.audience;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.Attendance;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * At the leader: ends each room that has had no listener, no speaker or monitor and no event for its {@code empty_timeout_s}. Only time that this
 * leader has seen counts, and every cell must prove its counts after the time is up.
 */
public final class EmptyRooms {
    private static final long TEND_EVERY_NS = 100 * Timing.MS;
    /** A thousand a second leave the log to the callers' writes. */
    private static final int ENDED_AT_ONCE = 100;
    /** A new leader has gone through a million rooms in 50 s. */
    private static final int LOOKS_AT_ONCE = 2000;
    /** A proof that is older says too little of the present. */
    private static final long PROOF_LASTS_NS = 2 * Timing.SECOND;

    private final Env env;
    private final ClusterClock clock;
    private final RegistryState state;
    private final Catalog catalog;
    private final Turnout turnout;
    private final Attendance speakers;
    private final Proposer proposer;
    /** Each room of this map is once in the agenda, at this time or before. */
    private final Long2LongMap dueNs = new Long2LongOpenHashMap();

    private final NavigableMap<Long, LongArrayList> agenda = new TreeMap<>();
    private boolean leading;
    /** The name up to which a new leader has gone through the rooms. */
    private @Nullable String scannedTo;

    private long lastEvent;
    private int endedInAgenda;
    private long seenSinceNs;
    private long tendAtNs;

    public EmptyRooms(Env env, Mesh mesh, RegistryState state, Turnout turnout, Rolls rolls, Proposer proposer) {
        this.env = env;
        this.clock = mesh.clock();
        this.state = state;
        this.catalog = state.catalog();
        this.turnout = turnout;
        speakers = rolls.speakers;
        this.proposer = proposer;
        turnout.watch(room -> restart(catalog.room(room)));
        rolls.watchMonitors(room -> restart(catalog.room(room)));
    }

    public void reset(boolean leads) {
        leading = leads;
        dueNs.clear();
        agenda.clear();
        scannedTo = "";
        lastEvent = state.events().lastId(catalog.version());
    }

    /** Whether a room's time is up, so that the cells should prove their counts. */
    public boolean awaitsProof(long now) {
        return !agenda.isEmpty() && agenda.firstKey() <= now;
    }

    public void tend(long now) {
        if (now < tendAtNs) {
            return;
        }
        tendAtNs = now + TEND_EVERY_NS;
        seenSinceNs = turnout.missesACell() ? now : seenSinceNs;
        readEvents();
        scan();
        long provenNs = turnout.confirmedNs();
        int ended = 0;
        for (int looks = 0;
                looks < LOOKS_AT_ONCE
                        && ended < ENDED_AT_ONCE
                        && awaitsProof(provenNs)
                        && now - provenNs < PROOF_LASTS_NS;
                looks++) {
            LongArrayList first = agenda.firstEntry().getValue();
            long id = first.popLong();
            if (first.isEmpty()) {
                agenda.pollFirstEntry();
            }
            ended += endIfEmpty(catalog.room(id), dueNs.remove(id), provenNs) ? 1 : 0;
        }
    }

    /** A room that is in use leaves the agenda. The departure of its last listener or speaker brings it back. */
    private boolean endIfEmpty(@Nullable Room room, long ownDueNs, long provenNs) {
        if (room == null || turnout.hasListeners(room.id()) || state.speakers().hasAnyIn(room)) {
            return false;
        }
        long atNs = Math.max(ownDueNs, seenSinceNs + timeoutNs(room));
        boolean ends = atNs <= provenNs && speakers.isSureOfNoneIn(room);
        if (ends) {
            proposer.propose(new Command.EndEmpty(room.id(), clock.nowMs(), turnout.totalsOf(room, true), lastEvent));
        }
        schedule(room.id(), atNs > provenNs ? atNs : env.nowNs() + PROOF_LASTS_NS); // also in case the command is lost
        return ends;
    }

    private void readEvents() {
        for (long before = -1; before != lastEvent; ) {
            before = lastEvent;
            Read.EventPage page = state.events().after("", lastEvent, Integer.MAX_VALUE);
            if (page.missed()) {
                reset(leading);
                return;
            }
            page.events().forEach(event -> onEventIn(event.roomId()));
            lastEvent = page.next();
        }
    }

    private void onEventIn(long id) {
        Room room = catalog.room(id);
        restart(room);
        if (room == null && dueNs.remove(id) != 0 && ++endedInAgenda > dueNs.size()) {
            endedInAgenda = 0;
            agenda.values().forEach(rooms -> rooms.removeIf((long each) -> !dueNs.containsKey(each)));
            agenda.values().removeIf(LongArrayList::isEmpty);
        }
    }

    private void scan() {
        if (scannedTo == null) {
            return;
        }
        Iterator<Room> rest = catalog.rooms().after(scannedTo);
        for (int looks = 0; looks < LOOKS_AT_ONCE && rest.hasNext(); looks++) {
            Room room = rest.next();
            scannedTo = room.name();
            if (room.options().emptyTimeoutS() != 0 && !dueNs.containsKey(room.id())) {
                restart(room);
            }
        }
        scannedTo = rest.hasNext() ? scannedTo : null;
    }

    private void restart(@Nullable Room room) {
        if (leading && room != null && room.options().emptyTimeoutS() != 0) {
            schedule(room.id(), env.nowNs() + timeoutNs(room));
        }
    }

    private void schedule(long room, long atNs) {
        if (dueNs.put(room, atNs) == 0) {
            agenda.computeIfAbsent(Math.ceilDiv(atNs, TEND_EVERY_NS) * TEND_EVERY_NS, _ -> new LongArrayList())
                    .add(room);
        }
    }

    private static long timeoutNs(Room room) {
        return room.options().emptyTimeoutS() * Timing.SECOND;
    }
}
