package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RoomTotals;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.audience.QuotaKeeper;
import com.stagecast.relay.control.registry.audience.Turnout;
import com.stagecast.relay.control.registry.drain.RemovalRules;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.placement.Placer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the leader decides about a call as it goes into the log, so that every member applies it alike. */
public final class Decisions implements Proposer.Decider {
    private final NodeContext context;
    private final Catalog catalog;
    private final ClusterClock clock;
    private final ReplicatedLog log;
    private final Rations rations;
    private final Placer placer;
    private final Turnout turnout;
    private final QuotaKeeper quotas;

    public Decisions(
            NodeContext context,
            Catalog catalog,
            ClusterClock clock,
            ReplicatedLog log,
            Placer placer,
            Turnout turnout,
            QuotaKeeper quotas) {
        this.quotas = quotas;
        this.turnout = turnout;
        this.context = context;
        this.catalog = catalog;
        this.clock = clock;
        this.log = log;
        this.placer = placer;
        rations = new Rations(catalog, context.catalogLimitBytes());
    }

    @Override
    public Proposer.Decided decide(List<Command> batch) {
        Rations.Batch admitted = rations.admit(batch);
        List<Command> logged = admitted.commands().stream()
                .map(this::completed)
                .flatMap(this::withQuotas)
                .toList();
        return new Proposer.Decided(logged, () -> {
            rations.settle(admitted);
            logged.forEach(placer::settle);
        });
    }

    /** A capped room has seats as soon as it is acknowledged, even if the registry is then lost. */
    private Stream<Command> withQuotas(Command command) {
        return command instanceof Command.Place place
                        && place.call().write() instanceof Write.CreateRoom create
                        && create.maxListeners() != 0
                        && catalog.room(create.room()) == null
                ? Stream.of(command, quotas.first(create, place.slotA()))
                : Stream.of(command);
    }

    /** The keys, and who votes in the registry, are no part of its state. So the leader says in the command what follows from them, and where a new room goes. */
    private Command completed(Command command) {
        if (command instanceof Command.Announce(Command.Call grant)) {
            return new Command.Revise(grant, MixKind.MOST_RESERVED_PER_SLOT, true);
        }
        if (!(command instanceof Command.Call call)) {
            return command;
        }
        return switch (call.write()) {
            case Write.CreateRoom create -> placer.place(call, create);
            case Write.RevokeFloor _,
                    Write.SetStage _,
                    Write.StartRecording _,
                    Write.StopRecording _,
                    Write.Drain _,
                    Write.CancelDrain _ -> new Command.Revise(call, MixKind.MOST_RESERVED_PER_SLOT, true);
            case Write.EndRoom end -> {
                Room room = catalog.room(end.room());
                yield room == null
                        ? new Command.Totalled(call, 0, RoomTotals.UNSEEN)
                        : new Command.Totalled(call, room.id(), turnout.totalsOf(room, false));
            }
            // Its life begins now, however long it has waited for a leader.
            case Write.SendMessage _ ->
                new Command.Call(call.nonce(), call.requestId(), clock.checkedWallMs(), call.write());
            case Write.PutNode _ -> new Command.ChangeNodes(call, false);
            case Write.RemoveNode(String name) ->
                removal(call, node -> node.name().equals(name), log.fellows().lacks(name));
            case Write.RemoveCell(String name) ->
                removal(call, node -> node.cell().equals(name), false);
            case Write.RemoveParticipant(String name, String participant) -> {
                Room room = catalog.room(name);
                yield room == null
                        ? call
                        : new Command.Expel(
                                call,
                                new RemovedParticipant(room.id(), participant, call.atMs())
                                        .sealUnder(context.coreKey()),
                                true,
                                true);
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
}
