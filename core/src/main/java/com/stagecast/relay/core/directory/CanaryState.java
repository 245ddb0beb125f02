package com.stagecast.relay.core.directory;

import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;

/** What a cell's canary listener finds. The later of two states is the one to report. */
public enum CanaryState implements Tagged {
    /** No canary runs here, or none is known of. */
    NONE(0),
    /** The cell has no room to listen to, or is draining. */
    IDLE(1),
    /** It is seated on a live feed, and nobody speaks. */
    QUIET(2),
    HEARING(3),
    /** It has had no seat, or no live feed, for seconds. */
    DEAF(4);

    /** The participant of a canary's seat. No token can name it, since a name is never empty. */
    public static final String PARTICIPANT = "";

    private final int tag;

    CanaryState(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    /** Sets this state's gauge to 1, and the others to 0. */
    public void show(Counters counters) {
        for (CanaryState state : values()) {
            counters.get(state.gauge()).set(state == this ? 1 : 0);
        }
    }

    /** Reads a state from the end of a message, where a sender without canaries has put none. */
    public static CanaryState read(Reader in) {
        return in.remaining() > 0 ? in.choice(values()) : NONE;
    }

    static CanaryState shownIn(Map<String, Long> counters) {
        return Arrays.stream(values())
                .filter(state -> counters.getOrDefault(state.gauge(), 0L) == 1)
                .findFirst()
                .orElse(NONE);
    }

    private String gauge() {
        return "canary:" + name().toLowerCase(Locale.ROOT);
    }
}
