package com.stagecast.relay.control.registry.log;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.calls.Calls;
import com.stagecast.relay.control.registry.calls.Rations;
import com.stagecast.relay.control.registry.drain.RemovalRules;
import com.stagecast.relay.control.registry.placement.Placer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Gathers the leader's commands into log entries. It may drop any of them: whoever proposes a command proposes it
 * again until they see it applied.
 */
public final class Proposer {
    /** Each entry makes every bridge report its progress, so this also bounds what the cells send to the registry. */
    private static final long MIN_INTERVAL_NS = 2 * Timing.MS;

    private static final int MAX_WAITING = 1 << 15;
    private static final int MAX_PER_ENTRY = 512;
    private static final int MAX_ENTRIES_IN_FLIGHT = 64;

    private final NodeContext context;
    private final Catalog catalog;
    private final ReplicatedLog log;
    private final Rations rations;
    private final Placer placer;
    private final SequencedSet<Command> waiting = new LinkedHashSet<>();
    private final Set<Command> inFlight = new LinkedHashSet<>();
    private int entriesInFlight;
    private long submitAtNs;
    private long announceUntilNs;

    public Proposer(NodeContext context, Catalog catalog, ReplicatedLog log, Rations rations, Placer placer) {
        this.placer = placer;
        this.rations = rations;
        this.context = context;
        this.catalog = catalog;
        this.log = log;
    }

    /** A command that is on its way already is not added again. */
    public void propose(Command command) {
        if (waiting.size() >= MAX_WAITING) {
            context.env().counters().dropped("proposals_full").increment();
        } else if (!inFlight.contains(command)) {
            waiting.add(command);
        }
    }

    public boolean isOnItsWay(Command command) {
        return waiting.contains(command) || inFlight.contains(command);
    }

    /**
     * A follower is waiting to apply something. It would hear of the commit only with the next entry or heartbeat, so
     * for as long as it may wait, the last entry of each burst is followed by an empty one.
     */
    public void announceCommits() {
        announceUntilNs = context.env().nowNs() + Calls.WRITE_TIMEOUT_NS;
    }

    public long onTick(long now) {
        if (!log.isLeader()) {
            waiting.clear();
            return Long.MAX_VALUE;
        }
        if (waiting.isEmpty() || entriesInFlight == MAX_ENTRIES_IN_FLIGHT) {
            return Long.MAX_VALUE;
        }
        if (now >= submitAtNs) {
            submitAtNs = now + MIN_INTERVAL_NS;
            submit();
        }
        return submitAtNs;
    }

    /** The keys, and who votes in the registry, are no part of its state. So the leader says in the command what follows from them, and where a new room goes. */
    private Command completed(Command command) {
        if (!(command instanceof Command.Call call)) {
            return command;
        }
        return switch (call.write()) {
            case Write.CreateRoom create -> placer.place(call, create);
            case Write.PutNode _ -> new Command.ChangeNodes(call, false);
            case Write.RemoveNode(String name) ->
                removal(call, node -> node.name().equals(name), log.fellows().lacks(name));
            case Write.RemoveCell(String name) ->
                removal(call, node -> node.cell().equals(name), false);
            case Write.RemoveParticipant(String name, String participant) -> {
                Room room = catalog.room(name);
                yield room == null
                        ? call
                        : new Command.Sealed(
                                call,
                                new RemovedParticipant(room.id(), participant, call.atMs())
                                        .sealUnder(context.coreKey()));
            }
            default -> command;
        };
    }

    /** A removed node is distrusted, so a group that still listed it would wait for it at every start. */
    private Command removal(Command.Call call, Predicate<Node> goes, boolean outOfGroup) {
        return catalog.nodes(Role.REGISTRY).stream()
                .filter(goes)
                .map(Node::name)
                .filter(log.fellows()::lists)
                .findFirst()
                .<Command>map(member -> new Command.Refuse(
                        call, Problem.CONFLICT, RemovalRules.whyStillAMember(member, "the registry")))
                .orElseGet(() -> new Command.ChangeNodes(call, outOfGroup));
    }

    private void submit() {
        List<Command> batch = new ArrayList<>();
        while (!waiting.isEmpty() && batch.size() < MAX_PER_ENTRY) {
            batch.add(waiting.removeFirst());
        }
        inFlight.addAll(batch);
        entriesInFlight++;
        context.env().counters().get("registry_log_entries_total").increment();
        Rations.Batch admitted = rations.admit(batch);
        List<Command> logged = admitted.commands().stream().map(this::completed).toList();
        log.submit(Command.toLogEntry(logged), _ -> {
            rations.settle(admitted);
            logged.forEach(placer::settle);
            entriesInFlight--;
            batch.forEach(inFlight::remove);
            if (entriesInFlight == 0 && waiting.isEmpty() && context.env().nowNs() < announceUntilNs) {
                log.submit(Command.toLogEntry(List.of()), _ -> {});
            }
        });
    }
}
