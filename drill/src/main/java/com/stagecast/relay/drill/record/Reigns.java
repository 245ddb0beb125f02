package com.stagecast.relay.drill.record;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When each grant of one room, and each epoch of its two brokers, was first and last played. */
public final class Reigns {
    public final Succession grants = new Succession();
    public final Succession laneA = new Succession();
    public final Succession laneB = new Succession();

    /** From when each cell first had a listener of the room until it last had one. */
    public final NavigableMap<String, Span> cells = new TreeMap<>();

    /** A stretch of time. */
    public record Span(long fromNs, long toNs) {
        Span around(Span other) {
            return new Span(Math.min(fromNs, other.fromNs), Math.max(toNs, other.toNs));
        }
    }

    /** One grant or epoch. */
    public static final class Reign {
        public long firstNs = Long.MAX_VALUE;
        public long lastNs = Long.MIN_VALUE;
        public int lastListener;

        /** Frames that were played after the same thread had played a successor's. Other threads may add to it. */
        public long fenced;

        void add(long playedFirstNs, long playedLastNs, int listener) {
            firstNs = Math.min(firstNs, playedFirstNs);
            if (playedLastNs > lastNs) {
                lastNs = playedLastNs;
                lastListener = listener;
            }
        }
    }

    /** Reigns of which each fences all before it. */
    public static final class Succession {
        public final NavigableMap<Long, Reign> byEpoch = new TreeMap<>();

        private transient long latestEpoch = -1;
        private transient Reign latest = new Reign();

        void onPlayed(long epoch, long nowNs, int listener) {
            Reign reign = epoch == latestEpoch ? latest : reign(epoch);
            if (epoch > latestEpoch) {
                latestEpoch = epoch;
                latest = reign;
            } else if (epoch < latestEpoch && hasSuccessorBy(epoch, nowNs)) {
                reign.fenced++;
            }
            reign.add(nowNs, nowNs, listener);
        }

        /** The order of the calls does not tell: a stock player's frame counts from before its link. */
        private boolean hasSuccessorBy(long epoch, long timeNs) {
            return byEpoch.tailMap(epoch, false).values().stream().anyMatch(later -> later.firstNs <= timeNs);
        }

        void add(Succession other) {
            other.byEpoch.forEach((epoch, theirs) -> {
                reign(epoch).add(theirs.firstNs, theirs.lastNs, theirs.lastListener);
                reign(epoch).fenced += theirs.fenced;
            });
        }

        private Reign reign(long epoch) {
            return byEpoch.computeIfAbsent(epoch, _ -> new Reign());
        }
    }

    void onPlayed(Frame frame, long nowNs, int listener) {
        grants.onPlayed(frame.grant(), nowNs, listener);
        if (frame.brokerEpoch() > 0) { // browsers are not told
            (frame.lane() == Lane.A ? laneA : laneB).onPlayed(frame.brokerEpoch(), nowNs, listener);
        }
    }

    void onCellHeld(String cell, Span span) {
        cells.merge(cell, span, Span::around);
    }

    void add(Reigns other) {
        other.cells.forEach(this::onCellHeld);
        grants.add(other.grants);
        laneA.add(other.laneA);
        laneB.add(other.laneB);
    }
}
