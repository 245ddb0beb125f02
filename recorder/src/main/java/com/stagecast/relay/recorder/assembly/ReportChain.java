package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows one lane's reports from a recording's start to its stop. Where none leads on, the lane may have aired frames that nobody has named. */
final class ReportChain {
    private final List<Step> waiting;

    /** The highest number that has been reached in each log. */
    private final Map<Long, Long> reached = new HashMap<>();

    private long reachedMs;

    /** A report, with its times in milliseconds from the recording's start. */
    record Step(AirReport report, long fromMs, long toMs) {}

    /** A time for which no report answers. It lasts a millisecond at least. */
    record Break(long fromMs, long toMs) {}

    private ReportChain(List<Step> steps) {
        waiting = new ArrayList<>(steps);
        waiting.sort(Comparator.comparingLong(Step::fromMs));
    }

    /**
     * @param start null for a recording that a restore has reopened, which starts wherever a log had begun by then
     * @param endMs where a break that lasts past the stop ends
     */
    static List<Break> breaksIn(List<Step> steps, @Nullable Point start, long endMs) {
        ReportChain chain = new ReportChain(steps);
        if (start == null) {
            steps.stream().filter(step -> step.fromMs <= 0).forEach(step -> chain.reach(step.report.from()));
        } else {
            chain.reach(start);
        }
        List<Break> breaks = new ArrayList<>();
        for (chain.follow(); !chain.hasReached(Point.END); chain.follow()) {
            Step next = chain.waiting.stream()
                    .filter(step -> !chain.hasReached(step.report.from()))
                    .findFirst()
                    .orElse(null);
            long toMs = next == null ? endMs : next.fromMs;
            breaks.add(new Break(Math.min(chain.reachedMs, toMs - 1), toMs));
            chain.reach(next == null ? Point.END : next.report.from());
        }
        return breaks;
    }

    private void follow() {
        while (waiting.removeIf(this::take)) {
            // Each round may reach the start of a report that it has passed over.
        }
    }

    private boolean take(Step step) {
        AirReport report = step.report;
        if (!hasReached(report.from()) || (!hasReached(report.to()) && !isAgreed(report))) {
            return false;
        }
        if (!hasReached(report.to())) {
            reachedMs = Math.max(reachedMs, step.toMs);
            reach(report.to());
        }
        return true;
    }

    /** A bridge answers only for itself, so it takes all of a lane's. */
    private boolean isAgreed(AirReport report) {
        return report.witnesses() == 1
                || waiting.stream()
                                .map(Step::report)
                                .filter(other -> other.witnesses() > 1
                                        && hasReached(other.from())
                                        && other.to().reaches(report.to()))
                                .map(AirReport::witness)
                                .distinct()
                                .count()
                        >= report.witnesses();
    }

    private boolean hasReached(Point point) {
        return reached.getOrDefault(point.log(), -1L) >= point.number();
    }

    private void reach(Point point) {
        reached.merge(point.log(), point.number(), Math::max);
    }
}
