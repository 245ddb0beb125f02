package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Weight;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the catalog within its budget. The leader decides, and puts each refusal in the log in the write's
 * place. So members need not agree on the budget, and a retry gets the same answer at any of them.
 */
final class Rations {
    private final Catalog catalog;
    private final long limitBytes;
    private long inFlight;

    /** Commands as they go into the log, and the most that they may add to the catalog. */
    record Batch(List<Command> commands, long growth) {}

    Rations(Catalog catalog, long limitBytes) {
        this.catalog = catalog;
        this.limitBytes = limitBytes;
    }

    /** Their growth counts as taken until the batch is {@linkplain #settle settled}. */
    Batch admit(List<Command> proposed) {

        long before = inFlight;
        List<Command> commands = new ArrayList<>();
        for (Command command : proposed) {
            commands.add(command instanceof Command.Call call ? admit(call) : command);
        }
        return new Batch(commands, inFlight - before);
    }

    void settle(Batch batch) {
        inFlight -= batch.growth();
    }

    private Command admit(Command.Call call) {
        long growth = growth(call.write());
        // Rooms leave an eighth free, so that a full cluster can still remove a participant.
        long limit = call.write() instanceof Write.RemoveParticipant ? limitBytes : limitBytes / 8 * 7;
        if (growth > 0 && catalog.weight() + inFlight + growth > limit && !isBoundToFail(call.write())) {
            return new Command.Refuse(
                    call,
                    Problem.LIMIT_REACHED,
                    "the catalog has used its budget of " + (limitBytes >> 20)
                            + " MiB. End some rooms, or raise catalog_mib in cluster.toml");
        }
        inFlight += growth;
        return call;
    }

    private long growth(Write<?> write) {
        return switch (write) {
            case Write.CreateRoom create ->
                Weight.ofRoom(create.room(), create.cells()) + Weight.ofReactions(create.reactions());
            case Write.LowerHands lower -> Weight.ofRemoval(lower.participant());
            case Write.AssignCells(String name, List<String> cells) -> {
                Room room = catalog.room(name);
                yield Math.max(
                        0, Weight.ofRoom(name, cells) - Weight.ofRoom(name, room == null ? List.of() : room.cells()));
            }
            case Write.RemoveParticipant(String name, String participant) -> {
                Room room = catalog.room(name);
                boolean again = room != null && catalog.removedParticipant(room.id(), participant) != null;
                yield again ? 0 : Weight.ofRemoval(participant);
            }
            default -> 0;
        };
    }

    /** Such a write is let through, to get the answer that is more to the point. */
    private boolean isBoundToFail(Write<?> write) {
        return switch (write) {
            case Write.CreateRoom create -> catalog.room(create.room()) != null;
            case Write.LowerHands lower -> catalog.room(lower.room()) == null;
            case Write.AssignCells assign -> catalog.room(assign.room()) == null;
            case Write.RemoveParticipant remove -> catalog.room(remove.room()) == null;
            default -> false;
        };
    }
}
