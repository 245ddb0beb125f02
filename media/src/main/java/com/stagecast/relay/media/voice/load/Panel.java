package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * A few listeners, drawn at random, who say at once when their audio is queued on its way. What two thirds of them share,
 * at two thirds of their addresses, is in the network that all share. Asking everybody would fill that queue further, and
 * hearing only from those in trouble would take a few bad links for a full network.
 */
public final class Panel {
    private static final int SIZE = 24;
    private static final int QUORUM = SIZE * 2 / 3;

    /** A member serves for about this many rounds of the seats, which is 15 s. */
    private static final int TERM_IN_ROUNDS = 30;

    /** No queue grows this many times as fast as time passes. A clock in microseconds seems to, ten times over. */
    private static final int IMPOSSIBLE_GROWTH = 100;

    /** Stands for the lot of a listener who has been drawn, and beats any other. */
    public static final int DRAWN = -1;

    /** A newcomer has not seen its path without a queue, so it would take a member's place only to report none. */
    private static final long NEW_FOR_NS = Timing.SECOND;

    private final RandomGenerator random;
    private final Map<Object, Member> members = new LinkedHashMap<>(); // the longest serving first
    private int highestLot;
    private int[] byMember = {};
    private int[] byHost = {};
    private boolean isCounted = true;

    /**
     * What a listener says in a ping about its queue.
     *
     * @param askedNs when it was sent, by the listener's clock
     * @param heardNs when it came, by ours
     * @param onTimeNs for how long this server has been on time. Before that, the report may have waited in its socket
     */
    public record Report(Address from, int queueMs, long askedNs, long heardNs, long onTimeNs) {
        boolean showsQueue() {
            return queueMs * Timing.MS > Pace.USUAL_QUEUE_NS;
        }

        long transitNs() {
            return heardNs - askedNs;
        }
    }

    private static final class Member {
        int lot;
        Report last;
        Report usual;
        int queueMs;

        Member(int lot, Report first) {
            this.lot = lot;
            last = first;
            usual = first;
        }

        /**
         * Where both directions share a queue, news of its growth is held up by it. How much longer that news took than the
         * member's last calm report is then the fresher measure.
         */
        void onReport(Report report) {
            boolean calm = report.queueMs * Timing.MS < Pace.USUAL_QUEUE_NS / 3;
            last = report;
            usual = calm || report.transitNs() < usual.transitNs() ? report : usual;
            long heldUpNs = report.transitNs() - usual.transitNs();
            boolean clockRuns = heldUpNs / IMPOSSIBLE_GROWTH < report.askedNs - usual.askedNs;
            long countedNs = clockRuns ? Math.min(heldUpNs, report.onTimeNs) : 0;
            queueMs = Math.clamp(countedNs / Timing.MS, report.queueMs, Integer.MAX_VALUE);
        }
    }

    public Panel(Random random) {
        this.random = new SplittableRandom(random.nextLong()); // It draws for every seat, and the given one is costly.
    }

    /** Whether one of so many listeners who can report is drawn in this round. */
    public boolean draws(int reporters) {
        return random.nextInt(Math.max(1, reporters) * TERM_IN_ROUNDS) < SIZE;
    }

    /** A listener keeps its lot while it is seated, so neither joining first nor pinging often betters its chance. */
    public int newLot() {
        return random.nextInt(Integer.MAX_VALUE);
    }

    /** What a listener's lot counts as, so long after it came. At first it wins only a vacancy. */
    public static int lotAfter(long elapsedNs, int lot) {
        return elapsedNs < NEW_FOR_NS ? Integer.MAX_VALUE : lot;
    }

    /**
     * Takes a listener's report if it is a member or now becomes one, and says whether it is. Places that no draw has filled
     * go to the lowest lots, so that the panel is soon a fair sample: the first to join may all be behind one carrier.
     *
     * @param lot the listener's own, or {@link #DRAWN}
     */
    public boolean onReport(Object listener, int lot, Report report) {
        Member member = members.get(listener);
        if (member == null) {
            if (members.size() == SIZE) {
                if (lot > highestLot || (lot == highestLot && lot != DRAWN)) {
                    return false;
                }
                members.values().remove(nextToLeave());
            }
            member = new Member(lot, report);
            members.put(listener, member);
        }
        member.lot = Math.min(member.lot, lot);
        highestLot = nextToLeave().lot;
        member.onReport(report);
        isCounted = false;
        return true;
    }

    /** The member with the highest lot or, if all were drawn, the longest serving. */
    private Member nextToLeave() {
        return Collections.max(members.values(), Comparator.comparingInt(member -> member.lot));
    }

    /**
     * Forgets how long a report was held up, once as long again has passed. Were the audio held up too, its listener would
     * have said so by then. Otherwise it has no news, and may not ping for seconds.
     */
    public void step(long nowNs) {
        for (Member member : members.values()) {
            boolean isBorneOut = member.last.showsQueue() || member.queueMs == member.last.queueMs;
            if (!isBorneOut && nowNs - member.last.heardNs > member.queueMs * Timing.MS) {
                member.queueMs = member.last.queueMs;
                isCounted = false;
            }
        }
    }

    public void remove(Object listener) {
        isCounted &= members.remove(listener) == null;
    }

    /** Whether the audio itself is reported to wait. Where only the reports are held up, sending less would not help. */
    public boolean isAudioQueued() {
        int queued = 0;
        for (Member member : members.values()) {
            queued += member.last.showsQueue() ? 1 : 0;
        }
        return 2 * queued > members.size();
    }

    /** How long audio waits in the network that the listeners who can report share. */
    public long sharedNs() {
        return sharedNs(1, 1);
    }

    /** The same for all who are seated, of whom only so many report or are known to fare as badly. */
    public long sharedNs(int reporters, int seated) {
        count();
        if (byMember.length < QUORUM || reporters == 0) {
            return 0;
        }
        int others = (int) ((long) byMember.length * (seated - reporters) / reporters);
        return Math.min(ofTwoThirds(byMember, others), ofTwoThirds(byHost, others)) * Timing.MS;
    }

    private static int ofTwoThirds(int[] sorted, int moreZeros) {
        int place = (sorted.length + moreZeros) / 3 - moreZeros;
        return place < 0 ? 0 : sorted[place];
    }

    private void count() {
        if (!isCounted) {
            isCounted = true;
            Map<Address, Integer> worst = new HashMap<>();
            members.values().forEach(member -> worst.merge(member.last.from.host(), member.queueMs, Math::max));
            byMember =
                    members.values().stream().mapToInt(member -> member.queueMs).toArray();
            byHost = worst.values().stream().mapToInt(Integer::intValue).toArray();
            Arrays.sort(byMember);
            Arrays.sort(byHost);
        }
    }
}
