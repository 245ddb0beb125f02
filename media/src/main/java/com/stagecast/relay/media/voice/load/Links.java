package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.wire.Timing;

/** Counts how the {@link Downlink}s of seated listeners fare. Each thread keeps one, and the hub adds up copies of them. */
public final class Links {
    /** About this many of a thread's listeners report each change, however much their links jitter. */
    private static final int SAMPLE = 32;

    /** Fewer say nothing of the server. */
    private static final int QUORUM = 16;

    /** One listener in this many may be slow, or may not be, by chance. */
    private static final int ONE_IN = 32;

    private static final int LEAST_CROWD = 3;

    private long rejoinNs = Long.MIN_VALUE / 2;
    private int all;
    private int newcomers;
    private int slow;
    private int late;
    private int losing; // or queued
    private int strained; // either of those
    private int leftOut; // the frames of a cycle that they are not sent, added up

    // Of the sample alone.
    private int sampled;
    private int warning; // slow, or with the start of a queue
    private int queued;
    private long reportedMs;

    /** Whether a listener is in the sample of so many. Its lot, from 0 to 1, is drawn once. */
    public static boolean isSampled(float lot, int seated) {
        return lot * seated < SAMPLE;
    }

    /** Whether so many are slow at once that they most likely share a link, and no other server could do better for them. */
    public boolean isCrowdSlow() {
        return slow >= Math.max(LEAST_CROWD, all / ONE_IN);
    }

    /** Whether frames expire in the queues of so many. */
    public boolean isCrowdLate() {
        return late >= Math.max(LEAST_CROWD, all / ONE_IN);
    }

    /** Whether most lose datagrams or have a queue, which a crowd of radios does not do at once. */
    public boolean areMostLosing() {
        return all >= QUORUM && isMost(losing, all);
    }

    public boolean areHalfLosing() {
        return all >= QUORUM && 2 * losing > all;
    }

    /** Whether a quarter lose datagrams, have a queue or are slow. Whoever asks this server for cover is then likely to share their link. */
    public boolean areManyStrained() {
        return all >= QUORUM && 4 * strained >= all;
    }

    /** The queue that the sample reports on average. */
    public int sampleMs() {
        return (int) (reportedMs / Math.max(1, sampled));
    }

    /** A listener restores a ticket, or a seated one seems to have joined again. */
    public void onRejoin(long nowNs) {
        rejoinNs = nowNs;
    }

    /** Whether newcomers may be a crowd that rejoins, and is sent everything twice for now. Their news would add to that. */
    public boolean mayBeRejoining(long nowNs) {
        return nowNs - rejoinNs < Pace.MEMORY_NS;
    }

    /** Counts a link in with 1, and out with -1, as it must be before it changes. */
    public void count(Downlink link, boolean isSampled, int sign) {
        int ms = link.lastMs();
        all += sign;
        newcomers += link.isNew() ? sign : 0;
        slow += link.isSlow() ? sign : 0;
        late += ms >= Downlink.EXPIRING_MS ? sign : 0;
        losing += ms >= Downlink.LOSS_MS ? sign : 0;
        strained += link.isSlow() || ms >= Downlink.LOSS_MS ? sign : 0;
        leftOut += (Thinning.CYCLE - link.kept()) * sign;
        if (isSampled) {
            sampled += sign;
            warning += link.isSlow() || ms >= Downlink.NEWS_MS ? sign : 0;
            queued += link.showsQueue() ? sign : 0;
            reportedMs += ms == Downlink.LOSS_MS ? 0 : (long) ms * sign;
        }
    }

    /** Changes neither. */
    public Links plus(Links other) {
        Links sum = new Links();
        sum.rejoinNs = Math.max(rejoinNs, other.rejoinNs);
        sum.all = all + other.all;
        sum.newcomers = newcomers + other.newcomers;
        sum.slow = slow + other.slow;
        sum.late = late + other.late;
        sum.losing = losing + other.losing;
        sum.strained = strained + other.strained;
        sum.leftOut = leftOut + other.leftOut;
        sum.sampled = sampled + other.sampled;
        sum.warning = warning + other.warning;
        sum.queued = queued + other.queued;
        sum.reportedMs = reportedMs + other.reportedMs;
        return sum;
    }

    /**
     * What all of a server's links show of its own.
     *
     * @param wasFull whether it was a moment ago. Some are then let off their thinning before the rest
     * @param witnesses how many of all who are seated are native listeners, or are known to be strained
     */
    public OwnLink ownLink(boolean wasFull, int witnesses, int seated, long nowNs) {
        if (all < QUORUM) {
            return new OwnLink(false, false, 0, false, false, false, 0, all);
        }
        boolean isFull = (all - strained <= all / ONE_IN && !isMost(newcomers, all)) || (wasFull && 2 * strained > all);
        long ofLongestCycle = Math.round((double) leftOut * Steps.LONGEST_CYCLE / Thinning.CYCLE / all);
        return new OwnLink(
                isMost(Math.max(warning, 3 * queued), sampled),
                isMost(warning, sampled),
                isMost(queued, sampled) ? sampleMs() * Timing.MS : 0,
                mayBeRejoining(nowNs) && isMost(4 * newcomers, all) && isMost(3 * warning, sampled),
                isFull,
                isFull && isMost(witnesses, seated),
                (int) Math.min(Steps.LAST, Steps.MOST_FRAMES + ofLongestCycle),
                all);
    }

    private static boolean isMost(int some, int of) {
        return some > 0 && 3L * some >= 2L * of;
    }
}
