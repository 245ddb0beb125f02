package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Fault.Pick;
import com.stagecast.relay.drill.fault.Fault.Target;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.config.Spelling;
import com.stagecast.relay.server.config.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * One fault and its time, with every number drawn. A table with {@code repeat} gives several.
 *
 * @param handoffAfterNs when to force a hand-off, counted from the fault's start; negative for one before it
 * @param justAfterAck whether it makes a write, and fires as that is acknowledged
 * @param rejoinLimitNs the longest that listeners of a failed cell may take to hear again, or 0 for no limit
 */
public record TimedFault(long atNs, Fault fault, long handoffAfterNs, boolean justAfterAck, long rejoinLimitNs) {
    private static final long NO_HANDOFF = Long.MIN_VALUE;

    /** A fault that is never undone stops excusing anything after the time in which the relay must have mended it. */
    private static final long MENDED_NS = 5 * Timing.SECOND;

    /** Nor does a leader that is cut off from those whom it leads for, since another can take its place. */
    private static final Set<Kind> MENDED_BY_ANOTHER_LEADER =
            Set.of(Kind.CUT_FROM_CELLS, Kind.CUT_FROM_BROKERS, Kind.CUT_FROM_VOICE_SERVERS, Kind.CUT_FROM_REGISTRY);

    public boolean forcesHandoff() {
        return handoffAfterNs != NO_HANDOFF;
    }

    public long lastsNs() {
        boolean mended = fault.pick() == Pick.LEADER && MENDED_BY_ANOTHER_LEADER.contains(fault.kind());
        return fault.forNs() <= 0 ? MENDED_NS : mended ? Math.min(fault.forNs(), MENDED_NS) : fault.forNs();
    }

    /** Whether it takes a voice server or a machine away from its listeners, with no warning. */
    public boolean losesVoiceServer() {
        return (fault.target() == Target.VOICE || fault.target() == Target.MACHINE)
                && !List.of(Kind.DRAIN, Kind.ROLLING_RESTART, Kind.CLOCK_STEP, Kind.SLOW_DISK)
                        .contains(fault.kind());
    }

    /** As in {@code pause broker (carrying:match)}. */
    public String describe() {
        String pick = Spelling.of(fault.pick()) + (fault.group().isEmpty() ? "" : ":" + fault.group());
        return "%s %s (%s)".formatted(Spelling.of(fault.kind()), Spelling.of(fault.target()), pick);
    }

    static List<TimedFault> read(Table in, long runNs, List<RoomGroup> groups, RandomGenerator random) {
        in.require("at_s", "do", "role");
        int repeat = in.whole("repeat", 1, 1, 100_000);
        if (repeat > 1) {
            in.require("every_s");
        }
        Draw everyS = Draw.read(in, "every_s");
        List<TimedFault> faults = new ArrayList<>();
        long atNs = Draw.read(in, "at_s").secondsAsNs(random);
        while (faults.size() < repeat) {
            if (atNs >= runNs) {
                throw in.bad(faults.isEmpty() ? "at_s" : "repeat", "puts a fault after the end of the run");
            }
            faults.add(new TimedFault(
                    atNs,
                    fault(in, groups, random),
                    in.has("handoff_after_ms")
                            ? Draw.read(in, "handoff_after_ms", Draw.ZERO, -1000, Table.MAX)
                                    .millisAsNs(random)
                            : NO_HANDOFF,
                    in.flag("just_after_ack"),
                    in.secondsAsNs("rejoin_s")));
            atNs += everyS.secondsAsNs(random);
        }
        return faults;
    }

    private static Fault fault(Table in, List<RoomGroup> groups, RandomGenerator random) {
        Kind kind = in.choice("do", Kind.CRASH);
        if (kind == Kind.DRAIN) {
            in.require("for_s");
        }
        String[] written = in.text("pick", "random").split(":", 2);
        Pick pick = in.choice("pick", written[0], Pick.class);
        String group = written.length == 2 ? written[1] : "";
        boolean needsGroup =
                pick == Pick.CARRYING || pick == Pick.CARRYING_SPEAKER || pick == Pick.NOT_CARRYING_SPEAKER;
        if (needsGroup || (pick == Pick.LEADER && !group.isEmpty())) {
            Scenario.group(in, "pick", group, groups);
        } else if (!group.isEmpty()) {
            throw in.bad("pick", "takes no room group after " + written[0]);
        }
        return new Fault(
                kind,
                in.choice("role", Target.VOICE),
                pick,
                group,
                kind == Kind.LOSSY ? required(in, "loss", 0, 1).next(random) : 0,
                byNs(in, kind, random),
                kind == Kind.CRASH_LOOP ? in.share("duplicate") : 0,
                Draw.read(in, "for_s").secondsAsNs(random));
    }

    private static long byNs(Table in, Kind kind, RandomGenerator random) {
        return switch (kind) {
            case SLOW_DISK -> required(in, "sync_ms", 0, Table.MAX).millisAsNs(random);
            case SLOW -> required(in, "read_ms", 0, 1000).millisAsNs(random);
            case DELAY -> required(in, "by_ms", 0, Table.MAX).millisAsNs(random);
            case CAP -> Math.round(8e6 / required(in, "kbit_s", 1, 1e6).next(random));
            case CLOCK_STEP -> required(in, "by_ms", -1e12, 1e12).millisAsNs(random);
            case CRASH_LOOP ->
                Draw.read(in, "up_s", Draw.of(2), 0.05, Table.MAX).secondsAsNs(random);
            default -> 0;
        };
    }

    private static Draw required(Table in, String key, double min, double max) {
        in.require(key);
        return Draw.read(in, key, Draw.ZERO, min, max);
    }
}
