package com.stagecast.relay.control.registry.audience;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.SignalRules;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.reactions.ReactionMessage;
import com.stagecast.relay.core.reactions.ReactionMessage.Row;
import com.stagecast.relay.core.reactions.RoomSweep;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The leader's part in reactions. It saves the rows that brokers offer, with one command a second for each room that has news,
 * however many have reacted. It also tells each room's brokers what it has, so that a new one finds out what it lacks.
 */
public final class ReactionKeeper {
    /** For the whole cluster. With more, rooms take turns, and only the backend's totals come later. */
    private static final int MOST_SAVED_PER_SECOND = 2000;

    private static final int MOST_WAITING = 4 * MOST_SAVED_PER_SECOND;

    private final Mesh mesh;
    private final SignalRules state;
    private final BooleanSupplier leads;
    private final Consumer<Command> proposer;
    private final SequencedMap<Long, Map<Long, Row>> waitingByRoom = new LinkedHashMap<>();
    private final RoomSweep sweep = new RoomSweep(MOST_SAVED_PER_SECOND);
    private final Batches batches = new Batches(Topic.REACTIONS);
    private int waiting;
    private long saveAtNs;

    public ReactionKeeper(Mesh mesh, SignalRules state, BooleanSupplier leads, Consumer<Command> proposer) {
        this.mesh = mesh;
        this.state = state;
        this.leads = leads;
        this.proposer = proposer;
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("reactions come from brokers");
        }
        while (in.remaining() > 0 && leads.getAsBoolean()) {
            switch (ReactionMessage.read(in)) {
                case Row row -> onOffer(from, row);
                case ReactionMessage.Fetch(long room) ->
                    state.tallies().rows(room).forEach(row -> batches.add(from, row::write));
                case ReactionMessage.Totals _ -> throw new MalformedException("the registry sums rows itself");
            }
        }
        batches.flush();
    }

    /** Returns when to call again. */
    public long onTick(long nowNs) {
        if (!leads.getAsBoolean()) {
            waitingByRoom.clear();
            waiting = 0;
            return Long.MAX_VALUE;
        }
        if (waiting > 0 && nowNs >= saveAtNs) {
            saveAtNs = nowNs + Timing.SECOND;
            save();
        }
        long dueNs = sweep.onTick(state.tallies().rooms(), nowNs, this::tellBrokers);
        batches.flush();
        return Math.min(dueNs, waiting > 0 ? saveAtNs : Long.MAX_VALUE);
    }

    /** A broker offers a row until it is told that it is saved. */
    private void onOffer(Link broker, Row row) {
        Row saved = state.tallies().row(row.room(), row.source());
        if (!state.isNews(row)) {
            batches.add(broker, (saved == null ? row : saved)::write); // or that it never will be
        } else if (mesh.catalog().hasLevel(Levels.MESSAGES) && waiting < MOST_WAITING) {
            Map<Long, Row> rows = waitingByRoom.computeIfAbsent(row.room(), _ -> new LinkedHashMap<>());
            waiting += rows.containsKey(row.source()) ? 0 : 1;
            rows.merge(row.source(), row, (earlier, later) -> earlier.covers(later) ? earlier : later);
        }
    }

    private void save() {
        for (int left = MOST_SAVED_PER_SECOND; left > 0 && waiting > 0; ) {
            List<Row> rows =
                    List.copyOf(waitingByRoom.pollFirstEntry().getValue().values());
            waiting -= rows.size();
            left -= rows.size();
            if (rows.stream().anyMatch(state::isNews)) {
                proposer.accept(new Command.SaveReactions(mesh.clock().nowMs(), rows));
            }
        }
    }

    private void tellBrokers(long id) {
        Room room = mesh.catalog().room(id);
        ReactionMessage.Totals totals =
                new ReactionMessage.Totals(id, state.tallies().totals(id));
        for (Lane lane : Lane.values()) {
            Node broker = room == null ? null : mesh.catalog().broker(room, lane);
            Link link = broker == null ? null : mesh.link(broker.name(), Role.BROKER);
            if (link != null) {
                batches.add(link, totals::write);
            }
        }
    }
}
