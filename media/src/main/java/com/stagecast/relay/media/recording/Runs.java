package com.stagecast.relay.media.recording;

import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.wire.FrameHead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers sequence numbers into one {@link Run} for each take. Each addition has a stamp, which only rises, and by which runs are forgotten. */
public final class Runs {
    /** So many fit a report. */
    private static final int MOST = 28;

    private final List<Growing> runs = new ArrayList<>(2);
    private long forgottenUpTo = Long.MIN_VALUE;

    private static final class Growing {
        long grant;
        long first;
        long last;
        long fromNs;
        long toNs;
        boolean isApplication;
        long stamp;
    }

    public void add(FrameHead frame, long stamp) {
        long toNs = frame.captureNs() + frame.durationUs() * 1000L;
        grow(frame.grant(), frame.sequence(), frame.sequence(), frame.startsTake(), frame.captureNs(), toNs, stamp);
    }

    /** The run has a whole take, or the end of one. */
    public void add(Run run, boolean startsTake, long stamp) {
        grow(run.grant(), run.first(), run.last(), startsTake, run.fromNs(), run.toNs(), stamp).isApplication |=
                run.isApplication();
    }

    public boolean hasAnyOf(long grant) {
        return runs.stream().anyMatch(run -> run.grant == grant);
    }

    public List<Run> list() {
        return runs.stream()
                .map(run -> new Run(run.grant, run.first, run.last, run.fromNs, run.toNs, run.isApplication))
                .toList();
    }

    public boolean isEmpty() {
        return runs.isEmpty();
    }

    /** It has every number that was added with a higher stamp than this. */
    public long forgottenUpTo() {
        return forgottenUpTo;
    }

    public void forgetUpTo(long stamp) {
        for (int i = runs.size() - 1; i >= 0; i--) {
            if (runs.get(i).stamp <= stamp) {
                forgottenUpTo = Math.max(forgottenUpTo, runs.remove(i).stamp);
            }
        }
    }

    private Growing grow(long grant, long first, long last, boolean startsTake, long fromNs, long toNs, long stamp) {
        Growing run = find(grant, first);
        if (run == null || (startsTake && first > run.last)) {
            if (runs.size() == MOST) {
                forgetUpTo(runs.stream().mapToLong(each -> each.stamp).min().orElseThrow());
            }
            run = new Growing();
            run.grant = grant;
            run.first = Long.MAX_VALUE;
            run.last = Long.MIN_VALUE;
            runs.add(run);
        }
        if (first < run.first) {
            run.first = first;
            run.fromNs = fromNs;
        }
        if (last > run.last) {
            run.last = last;
            run.toNs = toNs;
        }
        run.stamp = stamp;
        return run;
    }

    /** The source's newest run that starts by this number, or else its oldest. */
    private @Nullable Growing find(long grant, long sequence) {
        Growing found = null;
        for (int i = runs.size() - 1; i >= 0 && (found == null || found.first > sequence); i--) {
            Growing run = runs.get(i);
            found = run.grant == grant && run.first / Checkpoint.STEP == sequence / Checkpoint.STEP ? run : found;
        }
        return found;
    }
}
