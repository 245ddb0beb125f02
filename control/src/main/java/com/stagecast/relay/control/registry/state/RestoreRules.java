package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** What a restore or a recovery does to the registry's state. */
final class RestoreRules {
    private final RegistryState state;

    RestoreRules(RegistryState state) {
        this.state = state;
    }

    void onRecovered(long wallMs) {
        if (state.isBlank()) {
            state.events.markGap(wallMs * 1000); // where the first catalog is to begin
        }
        leap(wallMs, state.events::markGap, room -> state.rooms.freeAfterLoss(room, wallMs));
    }

    /** Moves past every version, grant and epoch that the lost part of the log can have handed out. */
    void leap(long wallMs, LongConsumer tellReaders, Consumer<Room> newGrant) {
        Catalog catalog = state.catalog;
        if (state.isBlank()) {
            return;
        }
        state.foundedCells.forget();
        long version = Math.max(catalog.version() + (1 << 20), wallMs * 1000);
        state.feed.restore(version, catalog.entries());
        tellReaders.accept(version);
        for (Slot slot : List.copyOf(catalog.slots())) {
            state.slots.depose(slot.id(), slot.epoch());
        }
        List.copyOf(catalog.rooms().values()).forEach(newGrant);
    }

    /** A restore lets nobody back in, and gives no vote back to a bridge that has gone. Its barriers wait for voters that have come. */
    static List<Command> salvage(NodeContext context, Consumer<ReplicatedState> replaced) {
        Mesh apart = new Mesh(context, Role.REGISTRY); // never run, so nobody hears of its catalog
        Catalog former = apart.catalog();
        RegistryState before = new RegistryState(context, apart, RegistryState.Observer.NONE);
        replaced.accept(before);
        List<Command> commands = new ArrayList<>();
        before.rooms.strays.takeAll((room, removed) -> commands.add(new Command.CarryOver(room, removed)));
        for (RemovedParticipant removed : former.removedParticipants()) {
            Room room = former.room(removed.room());
            if (room != null) {
                commands.add(new Command.CarryOver(room.name(), removed));
            }
        }
        List<Node> bridges =
                context.seeds().stream().filter(node -> node.has(Role.BRIDGE)).toList();
        List<String> names = bridges.stream().map(Node::name).toList();
        commands.add(new Command.KeepVoters(names));
        for (Lane lane : Lane.values()) {
            before.cluster
                    .electoratesAmong(lane, names)
                    .forEach(voters -> commands.add(new Command.AwaitVoters(lane, voters)));
        }
        commands.add(new Command.NoteRemoved(before.cluster.removedCells()));
        commands.add(new Command.AwaitBridges(bridges));
        former.slots().stream()
                .filter(slot -> !slot.lastHolder().isEmpty())
                .forEach(slot -> commands.add(new Command.CompareHolder(slot.id(), slot.lastHolder())));
        for (Room room : former.rooms().values()) {
            if (!room.floor().speaker().isEmpty() || room.floor().pending()) {
                commands.add(new Command.FenceIfLost(room.id(), room.name(), List.of(room.slotA(), room.slotB())));
            }
        }
        before.fences.all().stream()
                .filter(fence -> fence.isOfRoom() && former.room(fence.roomId()) == null)
                .forEach(fence -> commands.add(new Command.FenceIfLost(fence.roomId(), fence.room(), fence.slots())));
        return commands;
    }
}
