package com.stagecast.relay.drill.programme;

import com.stagecast.relay.drill.scenario.Event;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/** The times in which a scenario asks more of the relay than it has, less the time that the relay is given to adapt. */
public final class Overloads {
    private static final long ADAPTS_NS = 2 * Timing.SECOND;

    /** In order, and apart. */
    private final List<Span> spans = new ArrayList<>();

    private final List<Span> throttles = new ArrayList<>();

    private final List<Span> whole = new ArrayList<>(); // with the time to adapt

    private record Span(long fromNs, long toNs) {}

    /** A throttle ends by itself, and too large a crowd with the next relief. */
    Overloads(Scenario scenario) {
        for (Event event : scenario.events()) {
            if (event.isOverload()) {
                boolean throttle = event.action() instanceof Event.Throttle;
                long fromNs = event.atNs() + ADAPTS_NS;
                long toNs = throttle ? event.atNs() + event.overNs() : reliefNs(scenario, event);
                long coveredNs = spans.stream().mapToLong(Span::toNs).max().orElse(0);
                spans.add(new Span(Math.max(fromNs, coveredNs), toNs));
                // A relief may free too few seats, so a crowd that was too large explains any later refusal.
                whole.add(new Span(event.atNs(), throttle ? toNs : Long.MAX_VALUE));
                if (throttle) {
                    throttles.add(new Span(fromNs, toNs));
                }
            }
        }
    }

    public boolean covers(long timeNs) {
        return covers(spans, timeNs);
    }

    /** Whether the relay may lack the means to seat somebody. Otherwise a refusal is its own doing, and the wait counts as any other. */
    public boolean explainsRefusal(long timeNs) {
        return covers(whole, timeNs);
    }

    public boolean hasBegun(long timeNs) {
        return !whole.isEmpty() && timeNs >= whole.getFirst().fromNs;
    }

    public boolean isThrottled(long timeNs) {
        return covers(throttles, timeNs);
    }

    /** How much of a stretch is speech under overload. */
    public long speechNs(Script script, long fromNs, long toNs) {
        return spans.stream()
                .mapToLong(span -> script.speechNs(Math.max(fromNs, span.fromNs), Math.min(toNs, span.toNs)))
                .sum();
    }

    private static boolean covers(List<Span> some, long timeNs) {
        return !some.isEmpty() && some.stream().anyMatch(span -> timeNs >= span.fromNs && timeNs < span.toNs);
    }

    private static long reliefNs(Scenario scenario, Event overload) {
        return scenario.events().stream()
                .filter(event -> event.isRelief() && event.atNs() > overload.atNs())
                .mapToLong(Event::atNs)
                .findFirst()
                .orElse(scenario.runNs());
    }
}
