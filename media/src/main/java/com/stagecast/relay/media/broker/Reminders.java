package com.stagecast.relay.media.broker;

import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Repeats news, such as a grant, to speakers at rest until they echo it: their next ping is too far off to fetch it. */
final class Reminders {
    private static final long EVERY_NS = 200 * Timing.MS;

    private final Map<Connection, Long> toldNs = new LinkedHashMap<>();
    private final Round round;
    private long dueNs;

    Reminders(Consumer<Connection> remind) {
        round = new Round(remind);
    }

    void onNews(Connection connection, long nowNs) {
        if (connection.rests) {
            dueNs = toldNs.isEmpty() ? nowNs + EVERY_NS : dueNs;
            toldNs.put(connection, nowNs);
        }
    }

    void onEcho(Connection connection, long askedNs) {
        toldNs.computeIfPresent(connection, (_, sinceNs) -> askedNs >= sinceNs ? null : sinceNs);
    }

    void forget(Connection connection) {
        toldNs.remove(connection);
        round.forget(connection);
    }

    /** Returns when to call again. */
    long onTick(long nowNs) {
        if (nowNs >= dueNs && !toldNs.isEmpty()) {
            dueNs = nowNs + EVERY_NS;
            toldNs.values().removeIf(sinceNs -> nowNs - sinceNs > SpeakMessage.Ping.REST_NS);
            round.start(toldNs.keySet());
        }
        return Math.min(round.step(), toldNs.isEmpty() ? Long.MAX_VALUE : dueNs);
    }
}
