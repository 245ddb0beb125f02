package com.stagecast.relay.drill.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One fault, with every number drawn. A table with {@code repeat} gives several.
 *
 * @param forNs when it is undone, or 0 for never
 * @param group the room group that the pick names, or empty
 * @param amountNs {@code sync_ms} of a slow disk, {@code by_ms} of a delay or clock step, {@code up_s} of a crash loop
 * @param loss the share of datagrams that a lossy target loses
 * @param duplicate whether a crash loop starts each new process beside the last one
 * @param handoffAfterNs when to force a hand-off, counted from the fault's start, or -1
 * @param justAfterAck whether it waits for a write to be acknowledged, and fires at that moment
 * @param rejoinLimitNs the longest that listeners of a failed cell may take to hear again, or 0 for no limit
 */
public record Fault(
        long atNs,
        long forNs,
        Kind kind,
        Target target,
        Pick pick,
        String group,
        long amountNs,
        double loss,
        boolean duplicate,
        long handoffAfterNs,
        boolean justAfterAck,
        long rejoinLimitNs) {
    /** A fault's {@code do}. */
    public enum Kind {
        CRASH,
        VANISH,
        PAUSE,
        DESTROY,
        POWER_LOSS,
        DISK_LOSS,
        DISK_ROLLBACK,
        SLOW_DISK,
        LOSSY,
        DELAY,
        DEAF_TO_SERVERS,
        MUTE_TO_LISTENERS,
        CUT_FROM_OTHER_CELLS,
        CLOCK_STEP,
        CRASH_LOOP,
        FLOOD,
        ROLLING_RESTART
    }

    /** A fault's {@code role}. */
    public enum Target {
        VOICE,
        BRIDGE,
        BROKER,
        REGISTRY,
        DIRECTORY,
        CONTROL,
        SPEAKER,
        MACHINE,
        CELL
    }

    /** Which of the targets, resolved as the fault fires. */
    public enum Pick {
        RANDOM,
        BUSIEST,
        MOST_ROOMS,
        MOST_ROLES,
        CARRYING,
        LEADER,
        CARRYING_SPEAKER,
        NOT_CARRYING_SPEAKER,
        ONE_CELL,
        LARGEST_MINORITY,
        ALL;

        boolean needsGroup() {
            return this == CARRYING || this == CARRYING_SPEAKER || this == NOT_CARRYING_SPEAKER;
        }
    }

    /** As in {@code pause broker (carrying:match)}. */
    public String describe() {
        return "%s %s (%s%s)"
                .formatted(Table.word(kind), Table.word(target), Table.word(pick), group.isEmpty() ? "" : ":" + group);
    }

    static List<Fault> read(Table in, Scale scale, List<RoomGroup> groups, RandomGenerator random) {
        in.require("at_s", "do", "role");
        Kind kind = in.choice("do", Kind.CRASH);
        String[] written = in.text("pick", "random").split(":", 2);
        Pick pick = in.choice("pick", written[0], Pick.class);
        String group = written.length == 2 ? written[1] : "";
        if (pick.needsGroup() || (pick == Pick.LEADER && !group.isEmpty())) {
            Scenario.group(in, "pick", group, groups);
        } else if (!group.isEmpty()) {
            throw in.bad("pick", "takes no room group after " + written[0]);
        }
        int repeat = in.whole("repeat", 1, 1, 100_000);
        if (repeat > 1) {
            in.require("every_s");
        }
        Draw everyS = in.draw("every_s");
        List<Fault> faults = new ArrayList<>();
        for (long atNs = in.draw("at_s").secondsAsNs(random); faults.size() < repeat; ) {
            if (atNs >= scale.runNs()) {
                throw in.bad(faults.isEmpty() ? "at_s" : "repeat", "puts a fault after the end of the run");
            }
            faults.add(new Fault(
                    atNs,
                    in.draw("for_s").secondsAsNs(random),
                    kind,
                    in.choice("role", Target.VOICE),
                    pick,
                    group,
                    amountNs(in, kind, random),
                    kind == Kind.LOSSY ? required(in, "loss", 0, 1).next(random) : 0,
                    kind == Kind.CRASH_LOOP && in.flag("duplicate"),
                    in.has("handoff_after_ms") ? in.draw("handoff_after_ms").millisAsNs(random) : -1,
                    in.flag("just_after_ack"),
                    in.secondsAsNs("rejoin_s")));
            atNs += everyS.secondsAsNs(random);
        }
        return faults;
    }

    private static long amountNs(Table in, Kind kind, RandomGenerator random) {
        return switch (kind) {
            case SLOW_DISK -> required(in, "sync_ms", 0, Table.MAX).millisAsNs(random);
            case DELAY -> required(in, "by_ms", 0, Table.MAX).millisAsNs(random);
            case CLOCK_STEP -> required(in, "by_ms", -1e12, 1e12).millisAsNs(random);
            case CRASH_LOOP -> in.draw("up_s", Draw.of(2), 0.05, Table.MAX).secondsAsNs(random);
            default -> 0;
        };
    }

    private static Draw required(Table in, String key, double min, double max) {
        in.require(key);
        return in.draw(key, Draw.ZERO, min, max);
    }
}
