package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Replays what only the logs of records 1 and 2 hold. With {@link OldSnapshot}, it is all that knows of those formats. */
final class OldLog {
    private OldLog() {}

    /** Reads a command whose tag is no longer written. */
    static Command read(int tag, Reader in) {
        return switch (tag) {
            case 9 -> new Command.TurnPage(in.text(), in.varint(), 1);
            case 43 -> keepVoters(in.list(Reader::text));
            case 45 -> awaitVoters(in.choice(Lane.values()), in.list(Reader::text));
            case 46 -> awaitBridges(in.list(each -> WriteFormat.entry(each, Node.class)));
            case 47 -> noteRemoved(in.list(Reader::text));
            case 48 -> compareHolder(in.count(), in.text());
            case 49 -> fenceIfLost(in.varint(), in.text(), in.list(Reader::count));
            case 71 -> new Command.Renew(in.varint(), new Floor(in.varint(), in.text(), false), 0);
            case 80 -> new Command.Found(in.varint() * 1000);
            default -> throw new MalformedException("unknown registry command");
        };
    }

    /** A restore forgot all events in the first two releases, and in the first it gave each floor back to its holder. */
    static void onRecovered(RegistryState state, int release, long wallMs) {
        state.restores.leap(wallMs, state.events::forgetUpTo, room -> {
            if (release == 1) {
                state.rooms.grant(room, room.floor().speaker(), true, wallMs);
            } else {
                state.rooms.freeAfterLoss(room, wallMs);
            }
        });
    }

    // A restore of records 2 guessed who might still hold a lease. Room ids and grants are catalog versions, so the
    // entries after it
    // come out as they did then only if each guess has the very effect that it had.

    private static Command.Obsolete awaitVoters(Lane lane, List<String> voters) {
        return new Command.Obsolete(state -> {
            List<FormerVoters> former = state.formerVoters;
            boolean known = Electorate.of(state.catalog, lane).equals(voters)
                    || former.stream()
                            .anyMatch(
                                    each -> each.lane() == lane && each.voters().equals(voters));
            if (!state.isBlank() && !voters.isEmpty() && !known) {
                former.add(new FormerVoters(lane, voters, state.catalog.version() - former.size()));
            }
        });
    }

    private static Command awaitBridges(List<Node> bridges) {
        return new Command.Obsolete(state -> {
            for (Lane lane : Lane.values()) {
                Map<String, String> byCell = new TreeMap<>();
                for (Node bridge : bridges) {
                    Cell cell = state.catalog.cell(bridge.cell());
                    String voter = cell == null ? "" : cell.voter(lane);
                    if (bridge.lane() == lane && !state.cluster.removedCells.contains(bridge.cell())) {
                        byCell.putIfAbsent(bridge.cell(), voter.isEmpty() ? bridge.name() : voter);
                    }
                }
                if (!state.catalog.voters(lane).containsAll(byCell.values())) {
                    awaitVoters(lane, List.copyOf(byCell.values())).effect().accept(state);
                }
            }
        });
    }

    private static Command noteRemoved(List<String> cells) {
        return new Command.Obsolete(state -> cells.stream()
                .filter(cell -> state.catalog.cell(cell) == null)
                .forEach(state.cluster.removedCells::add));
    }

    private static Command keepVoters(List<String> bridges) {
        return new Command.Obsolete(state -> {
            state.cluster.dropVoters(voter -> !bridges.contains(voter));
            state.formerVoters.removeIf(former -> former.voters().stream()
                    .anyMatch(voter -> !Electorate.isSeconded(List.of(voter)) && !bridges.contains(voter)));
        });
    }

    private static Command compareHolder(int id, String holder) {
        return new Command.Obsolete(state -> {
            Slot slot = state.catalog.slot(id);
            if (slot != null && !slot.lastHolder().equals(holder)) {
                long epoch = slot.epoch();
                if (slot.deposed().isEmpty()) {
                    epoch = state.catalog.version() + 1;
                    state.fences.add(new Fence(epoch, 0, "", List.of(id), false));
                }
                state.feed.publish(new Slot(id, slot.lane(), "", epoch, "?"));
            }
        });
    }

    private static Command fenceIfLost(long id, String name, List<Integer> slots) {
        return new Command.Obsolete(state -> {
            List<Integer> known = slots.stream()
                    .filter(slot -> state.catalog.slot(slot) != null)
                    .toList();
            if (state.catalog.room(name) == null && state.catalog.room(id) == null && !known.isEmpty()) {
                state.fences.add(new Fence(state.catalog.version() + 1, id, name, known, false));
                state.feed.publish(new Entry.Removal(Entry.Removal.Kind.ROOM, name));
            }
        });
    }
}
