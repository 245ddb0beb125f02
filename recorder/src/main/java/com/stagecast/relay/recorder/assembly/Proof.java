package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.recorder.piece.Note;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Finds the times at which no listener can have heard a take that the tapes know nothing of. That needs both brokers' accounts, or that of one
 * which has heard every speaker, or that of one while the tapes were fed by every bridge of the other lane.
 */
final class Proof {
    /** A feed reads as alive for this long before a new subscription has surely reached the broker. */
    private static final long FEED_BEGINS_MS = 500;
    /** A frame takes up to this long to come. */
    private static final long FEED_ENDS_MS = 400;
    /** In release 0.4.0 a feed also read as alive for 600 ms after its brokers were lost. */
    private static final long OLD_FEED_ENDS_MS = 1000;
    /** The time that the order to record may take to reach a recorder. */
    private static final long STARTS_WITHIN_MS = 1000;

    private final Timeline timeline;
    private final long startMs;

    private Proof(Timeline timeline, long startMs) {
        this.timeline = timeline;
        this.startMs = startMs;
    }

    /**
     * In milliseconds from the recording's start.
     *
     * @param takeovers the times between two sources of one speaker. The first may have gone on in one lane, so each lane needs its own proof
     */
    static Spans of(Timeline timeline, long startMs, Spans takeovers) {
        Proof proof = new Proof(timeline, startMs);
        Spans a = proof.watched(Note.Lanes.A, 0, 0);
        Spans b = proof.watched(Note.Lanes.B, 0, 0);
        Spans known = a.and(b);
        a.and(proof.fedByAllBridges(Lane.B)).forEach(known::add);
        b.and(proof.fedByAllBridges(Lane.A)).forEach(known::add);
        proof.watched(Note.Lanes.BOTH, 0, 0)
                .and(takeovers.lacking(0, Long.MAX_VALUE))
                .forEach(known::add);
        proof.watched(Note.Lanes.EITHER, FEED_BEGINS_MS, OLD_FEED_ENDS_MS).forEach(known::add);
        return known;
    }

    private Spans fedByAllBridges(Lane lane) {
        Spans fed = new Spans();
        timeline.bridges().stream()
                .filter(bridge -> bridge.lane() == lane)
                .collect(Collectors.groupingBy(Note.Bridge::oneOf))
                .forEach((count, bridges) -> {
                    if (bridges.size() == count) {
                        fedByEach(bridges).forEach(fed::add);
                    }
                });
        return fed;
    }

    private Spans fedByEach(List<Note.Bridge> bridges) {
        return bridges.stream()
                .map(bridge -> watched(bridge, FEED_BEGINS_MS, FEED_ENDS_MS))
                .reduce(Spans::and)
                .orElseThrow();
    }

    private Spans watched(Note.Watched what, long beginsMs, long endsMs) {
        Spans sure = new Spans();
        timeline.watched(what)
                .forEach((fromMs, toMs) -> sure.add(
                        fromMs - startMs <= STARTS_WITHIN_MS ? 0 : fromMs - startMs + beginsMs,
                        toMs - startMs - endsMs));
        return sure;
    }
}
