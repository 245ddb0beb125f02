package com.stagecast.relay.drill.fault;

import com.stagecast.relay.server.config.Spelling;

/**
 * One fault of a scenario. An enum constant's name, in lower case, is its name there.
 *
 * @param group the group of rooms that the pick names, or empty
 * @param loss for {@code LOSSY}
 * @param byNs for {@code DELAY} and {@code CLOCK_STEP}; for {@code SLOW_DISK}, the time of one sync; for
 *     {@code CRASH_LOOP}, how long each life lasts; for {@code CAP}, the time of one byte; for {@code SLOW}, of one datagram
 * @param duplicate for {@code CRASH_LOOP}: the share of its datagrams that a victim sends twice
 * @param forNs how long it will last; a rolling restart is spread over this time
 */
public record Fault(
        Kind kind, Target target, Pick pick, String group, double loss, long byNs, double duplicate, long forNs) {
    /** A scenario's {@code do}. */
    public enum Kind {
        CRASH,
        VANISH,
        PAUSE,
        DESTROY,
        POWER_LOSS,
        DISK_LOSS,
        DISK_ROLLBACK,
        SLOW_DISK,
        /** Each datagram that the victims read takes their thread some time, so their sockets may fill. */
        SLOW,
        LOSSY,
        DELAY,
        /** What each of the victims' roles sends goes through a slow link with a long queue. */
        CAP,
        DEAF_TO_SERVERS,
        MUTE_TO_LISTENERS,
        CUT_FROM_OTHER_CELLS,
        /** The victims lose every node of the other cells, and keep the rest. */
        CUT_FROM_CELLS,
        CUT_FROM_BROKERS,
        CUT_FROM_VOICE_SERVERS,
        CUT_FROM_REGISTRY,
        /** The victims lose the other nodes outside cells. Each cell, at random, keeps one side or both. */
        PARTITION,
        CLOCK_STEP,
        CRASH_LOOP,
        FLOOD,
        ROLLING_RESTART,
        /** An operator drains the victims within half of the fault's time, and stops them at that deadline. */
        DRAIN
    }

    /** A scenario's {@code role}. A speaker is a client, so whoever plays it injects its faults, on its device. */
    public enum Target {
        VOICE,
        BRIDGE,
        BROKER,
        REGISTRY,
        DIRECTORY,
        CONTROL,
        SPEAKER,
        MACHINE,
        CELL,
        REGION,
        /** All brokers and bridges of that lane. */
        LANE_A,
        LANE_B
    }

    /** A scenario's {@code pick}, without its group. */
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
        /** Among those that another fault is troubling. Every other pick leaves them out. */
        SICK,
        ALL
    }

    /** A fault that needs no group and no number. */
    public static Fault of(Kind kind, Target target, Pick pick, long forNs) {
        return new Fault(kind, target, pick, "", 0, 0, 0, forNs);
    }

    /** In a scenario's words, as in {@code crash broker carrying:match}. */
    public String describe() {
        return Spelling.of(kind) + " " + Spelling.of(target) + " " + Spelling.of(pick)
                + (group.isEmpty() ? "" : ":" + group);
    }
}
