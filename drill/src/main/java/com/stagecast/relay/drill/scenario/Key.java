package com.stagecast.relay.drill.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.server.config.Spelling;
import com.stagecast.relay.server.config.Table;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/** A measured value at the top of the report, on which a scenario can set a limit. */
public enum Key {
    LOST_ACKS,
    OUT_OF_ORDER,
    DUPLICATES,
    WRONG_ROOM_OR_BYTES,
    PLAYED_LATE,
    FENCED_FRAMES,
    TWO_HOLDERS,
    MESSAGES_MISREPORTED,
    WRONG_RETAINED,
    WRONG_TOTALS,
    WRONG_HANDS,
    HALF_JOINS,
    GAP_MS,
    ORDINARY_GAP_MS,
    SETTLED_GAP_MS,
    AFTER_STALL_GAP_MS,
    SECOND_LOSS_GAP_MS,
    GAP_MS_WITH_NO_CONTROL,
    ROLLING_RESTART_GAP_MS,
    ADDRESS_CHANGE_GAP_MS,
    ADDRESS_CHANGE_EXTRA_MS,
    GAP_MS_AS_HEARD,
    OWN_LINK_MS,
    OUTAGE_EXTRA_MS,
    FRAMES_LOST_IN_FAULTS,
    SETTLED_FRAMES_LOST,
    CONCEALED_MS,
    CONCEALED_MS_ON_CLEAN_LINKS,
    PLAYOUT_DELAY_MS,
    LATENCY_P99_MS,
    DELIVERED,
    DELIVERED_WORST_LISTENER,
    FIRST_FRAME_S,
    HANDOFF_P99_MS,
    HANDOFF_GAP_MS,
    CONTROL_P99_MS,

    MESSAGES_MISSED,
    MESSAGE_LATENCY_P99_MS,
    CAPTION_ERROR_MS,
    RETAINED_WAIT_MS,
    DELIVERED_REACTIONS,
    DELIVERED_OF_LINK_ALLOWS,
    DELIVERED_UNDER_OVERLOAD,
    DELIVERED_IN_DIPS,
    DIP_RECOVERY_S,
    SHARED_LINK_OVERRUN_S,
    REJOIN_S,
    OVERLOAD_CLEARED_S,
    CONTROL_BACK_S,
    STALE_SEND_S,
    JOINS_REFUSED,
    JOINS_WHILE_THROTTLED,
    SEATED_EVICTED,
    BYSTANDERS_MOVED,
    SEATS_FILLED_UNDER_OVERLOAD,
    LISTENERS_PEAK,
    DELIVERIES,
    STANDBY_SHARE,
    FRAMES_PER_DATAGRAM,
    CROSSINGS_PER_FRAME_PER_CELL,
    LISTENERS_PER_CORE;

    /** The key as it is written in scenarios and reports. */
    public String word() {
        return Spelling.of(this);
    }

    /** Whether it counts violations of a promise that holds whatever fails. */
    public boolean isViolation() {
        return compareTo(HALF_JOINS) <= 0;
    }

    /** Whether it is 0, rather than not measured, in a run where nothing of its kind happened. */
    public boolean isCount() {
        return isViolation()
                || this == FRAMES_LOST_IN_FAULTS
                || this == SETTLED_FRAMES_LOST
                || this == JOINS_WHILE_THROTTLED
                || this == JOINS_REFUSED
                || this == MESSAGES_MISSED
                || this == SEATED_EVICTED
                || this == BYSTANDERS_MOVED;
    }

    public boolean isLowerLimit() {
        return name().startsWith("DELIVERED") || this == SEATS_FILLED_UNDER_OVERLOAD || this == LISTENERS_PER_CORE;
    }

    /** The limits of {@code [pass]}. A violation fails a drill unless the scenario allows some in so many words. */
    static Map<Key, Double> readPass(Table in) {
        Map<Key, Double> limits = new EnumMap<>(Key.class);
        Arrays.stream(values()).filter(Key::isViolation).forEach(key -> limits.put(key, 0.0));
        limits.putAll(readLimits(in));
        return Collections.unmodifiableMap(limits);
    }

    static Map<Key, Double> readLimits(Table in) {
        Map<Key, Double> limits = new EnumMap<>(Key.class);
        for (Key key : values()) {
            if (in.has(key.word())) {
                limits.put(key, in.number(key.word(), 0, 1e15));
            }
        }
        for (JsonNode word : in.list("zero")) {
            Key key = in.choice("zero", word.asText(), Key.class);
            if (key.isLowerLimit()) {
                throw in.bad("zero", "cannot hold " + key.word() + ", whose limit is a lower one");
            }
            limits.put(key, 0.0);
        }
        return Collections.unmodifiableMap(limits);
    }
}
