package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** What a restore or a recovery does to the registry's state. */
final class RestoreRules {
    private final RegistryState state;

    RestoreRules(RegistryState state) {
        this.state = state;
    }

    void onRecovered(long wallMs) {
        if (state.isBlank()) {
            state.events.markGap(wallMs * 1000); // where the first catalog is to begin
            state.recordings.lost.addBetween(0, wallMs * 1000);
        }
        leap(wallMs, state.events::markGap, room -> state.rooms.freeAfterLoss(room, wallMs));
        state.messages.onRecovered();
    }

    /** Moves past every version, grant and epoch that the lost part of the log can have handed out. */
    void leap(long wallMs, LongConsumer tellReaders, Consumer<Room> newGrant) {
        Catalog catalog = state.catalog;
        if (state.isBlank()) {
            return;
        }

        long version = Math.max(catalog.version() + (1 << 20), wallMs * 1000);
        state.recordings.lost.addBetween(catalog.version(), version + 1);
        state.feed.restore(version, catalog.entries());
        tellReaders.accept(version);
        deposeAll();
        List.copyOf(catalog.rooms()).forEach(newGrant);
    }

    /** Empties every slot and every lane's voters, to be filled afresh once the brokers have answered. */
    void awaitBrokers(List<String> brokers, List<String> fenced) {
        deposeAll();
        state.cluster.dropVoters(_ -> true);
        state.formerVoters.clear();
        List<String> all = Stream.concat(brokers.stream(), brokersAmong(state.catalog.nodes()))
                .toList();
        state.restoreBarrier.raise(state.catalog.version(), all, fenced);
    }

    private void deposeAll() {
        for (Slot slot : List.copyOf(state.catalog.slots())) {
            state.slots.depose(slot.id(), slot.epoch());
        }
    }

    /** The commands that follow {@link #onRecovered}. They lower no level, let no removed participant back in, and await every broker that is known of. */
    static List<Command> salvage(NodeContext context, Consumer<ReplicatedState> replaced, List<String> fenced) {
        Mesh apart = new Mesh(context, Role.REGISTRY); // never run, so nobody hears of its catalog
        Catalog former = apart.catalog();
        RegistryState before = new RegistryState(context, apart, RegistryState.Observer.NONE);
        replaced.accept(before);
        // For a restore to nothing.
        List<Command> commands = new ArrayList<>(
                FirstCatalog.commands(context.seeds(), context.env().wallMs(), Levels.FIRST));
        commands.add(
                new Command.KeepLevel(new Level(Level.CLUSTER, context.levels().lowest())));
        former.levels().forEach(level -> commands.add(new Command.KeepLevel(level)));
        before.rooms.strays.takeAll((room, removed) -> commands.add(new Command.CarryOver(room, removed)));
        for (RemovedParticipant removed : former.removedParticipants()) {
            Room room = former.room(removed.room());
            if (room != null) {
                commands.add(new Command.CarryOver(room.name(), removed));
            }
        }
        List<String> brokers = new ArrayList<>(before.restoreBarrier.awaited());
        Stream.concat(brokersAmong(context.seeds()), brokersAmong(former.nodes()))
                .distinct()
                .forEach(brokers::add);
        commands.add(new Command.AwaitBrokers(brokers, fenced));
        return commands;
    }

    private static Stream<String> brokersAmong(Collection<Node> nodes) {
        return nodes.stream().filter(node -> node.has(Role.BROKER)).map(Node::name);
    }
}
