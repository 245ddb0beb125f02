package com.stagecast.relay.raft;

import com.stagecast.relay.protocol.env.Counters;
import java.util.List;

/** The silent members without whose answer this one does not go on, as its metrics show them. One thread sets it. */
final class Awaited {
    private final Counters counters;
    private volatile List<String> members = List.of();

    Awaited(Counters counters) {
        this.counters = counters;
    }

    List<String> members() {
        return members;
    }

    void set(List<String> now) {
        List<String> before = members;
        members = now;
        before.stream().filter(member -> !now.contains(member)).forEach(member -> show(member, 0));
        now.forEach(member -> show(member, 1));
    }

    private void show(String member, int value) {
        counters.get("log_waits_for:" + member).set(value);
    }
}
