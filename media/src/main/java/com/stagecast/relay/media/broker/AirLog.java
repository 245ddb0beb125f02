package com.stagecast.relay.media.broker;

import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.Point;
import com.stagecast.relay.media.recording.Run;
import com.stagecast.relay.media.recording.Runs;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/** What one broker airs of one recording, from when it begins to carry it until the stop or the loss of its slot. */
final class AirLog {
    /** A run that has stopped growing is in this many more reports. */
    private static final int REPEATS = 16;

    /** The last report is sent this often. */
    private static final int LAST_REPEATS = 5;

    private final long id;
    private final long recording;
    private final Lane lane;

    /** Stamped with the number of the next report. */
    private final Runs runs = new Runs();

    private final long[] reportedNs = new long[2 * REPEATS];
    private Point from;
    private long sinceNs;
    private long number;
    private @Nullable Point end;
    private int repeatsLeft = LAST_REPEATS;

    /** @param start null if an earlier run of this broker may have carried the recording */
    AirLog(Env env, long recording, Lane lane, @Nullable Point start) {
        id = env.random().nextLong(1, 1L << 48);
        this.recording = recording;
        this.lane = lane;
        from = start == null ? new Point(id, 0) : start;
        sinceNs = env.nowNs();
    }

    void add(FrameHead frame) {
        runs.add(frame, number + 1);
    }

    void add(Run run, boolean startsTake) {
        runs.add(run, startsTake, number + 1);
    }

    boolean hasAnyOf(long grant) {
        return runs.hasAnyOf(grant);
    }

    void endAt(Point point) {
        end = point;
    }

    boolean isOpen() {
        return end == null;
    }

    boolean isSpent() {
        return repeatsLeft <= 0;
    }

    AirReport report(long version, long nowNs) {
        number++;
        reportedNs[(int) (number % reportedNs.length)] = nowNs;
        repeatsLeft -= isOpen() ? 0 : 1;
        runs.forgetUpTo(number - REPEATS);
        if (runs.forgottenUpTo() > 0 && !from.equals(new Point(id, runs.forgottenUpTo()))) {
            from = new Point(id, runs.forgottenUpTo());
            sinceNs = reportedNs[(int) (from.number() % reportedNs.length)];
        }
        Point to = end == null ? new Point(id, number) : end;
        return new AirReport(recording, lane, id, "", 1, version, from, to, sinceNs, nowNs, runs.list());
    }
}
