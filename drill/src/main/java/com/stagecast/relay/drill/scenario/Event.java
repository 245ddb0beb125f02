package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.server.config.Table;
import java.util.List;

/**
 * Something that an audience or an operator does.
 *
 * @param overNs the clients act at times spread over this long
 * @param rejoinLimitNs the longest that one of them may wait for its first frame, or 0 for no limit
 */
public record Event(long atNs, long overNs, long rejoinLimitNs, Action action) {
    /** What happens. */
    public sealed interface Action {}

    /**
     * Every listener of a cell, counted from 0, joins afresh, while a share of its voice servers is replaced. With
     * {@code resume}, each SDK is given the resumption of the one before it.
     */
    public record Rejoin(int cell, double replaceServers, boolean resume) implements Action {}

    /** New listeners come; with {@code overload}, more than there is room for. */
    public record Arrive(Rooms room, int listeners, boolean overload) implements Action {}

    /** A share of the listeners goes, and {@code withoutGoodbye} of those just vanish. */
    public record Leave(Rooms room, double share, double withoutGoodbye) implements Action {}

    /** A share of the listeners goes to other rooms. */
    public record Move(Rooms from, Rooms room, double share) implements Action {}

    /** A share of the listeners reacts, once each. */
    public record React(Rooms room, double share) implements Action {}

    /** A new cell starts, and must serve listeners within a time, unless that is 0. */
    public record AddCell(long servingWithinNs) implements Action {}

    /** For as long as the event lasts, all that passes between voice servers and clients shares one queue. */
    public record Throttle(double bytesPerSecond, long queueMs) implements Action {}

    /** Rooms {@code first} up to but without {@code end}, by rank, of the group at this place in the scenario. */
    public record Rooms(int group, int first, int end) {}

    private enum Verb {
        REJOIN,
        ARRIVE,
        LEAVE,
        MOVE,
        REACT,
        ADD_CELL,
        THROTTLE
    }

    public boolean isOverload() {
        return action instanceof Arrive arrive ? arrive.overload() : action instanceof Throttle;
    }

    /** Whether it frees seats, or adds some. */
    public boolean isRelief() {
        return action instanceof Leave || action instanceof AddCell;
    }

    static Event read(Table in, Extent extent, List<RoomGroup> groups) {
        in.require("at_s", "do");
        Action action = switch (in.choice("do", Verb.REJOIN)) {
            case REJOIN ->
                new Rejoin(
                        in.whole("cell", 1, 1, extent.scale().cells()) - 1,
                        in.share("replace_servers"),
                        in.flag("resume"));
            case ARRIVE -> {
                in.require("listeners");
                int listeners = in.whole("listeners", 0, 1, 50_000_000);
                yield new Arrive(rooms(in, "room", groups), listeners, in.flag("overload"));
            }
            case LEAVE -> new Leave(rooms(in, "room", groups), in.number("share", 1, 1), in.share("without_goodbye"));
            case MOVE -> new Move(rooms(in, "from", groups), rooms(in, "room", groups), in.number("share", 1, 1));
            case REACT -> new React(rooms(in, "room", groups), in.number("share", 1, 1));
            case ADD_CELL -> new AddCell(in.secondsAsNs("serving_within_s"));
            case THROTTLE -> {
                in.require("over_s", "mbit_s", "queue_ms");
                double mbitS = in.within("mbit_s", in.get("mbit_s"), 0.001, Table.MAX);
                yield new Throttle(mbitS * 1e6 / Byte.SIZE, in.whole("queue_ms", 1, 1, 60_000));
            }
        };
        if (in.secondsAsNs("at_s") >= extent.runNs()) {
            throw in.bad("at_s", "is not before the end of the run");
        }
        return new Event(in.secondsAsNs("at_s"), in.secondsAsNs("over_s"), in.secondsAsNs("rejoin_s"), action);
    }

    private static Rooms rooms(Table in, String key, List<RoomGroup> groups) {
        in.require(key);
        String[] parts = in.text(key, "").split(":", 2);
        int group = Scenario.group(in, key, parts[0], groups);
        int count = groups.get(group).count();
        if (parts.length == 1) {
            return new Rooms(group, 0, count);
        }
        return switch (parts[1]) {
            case "largest" -> new Rooms(group, 0, 1);
            case "smallest" -> new Rooms(group, count - 1, count);
            default -> throw in.bad(key, "must be GROUP, GROUP:largest or GROUP:smallest");
        };
    }
}
