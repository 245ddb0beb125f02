package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.Aired;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives RTP packets what a frame needs: a count, a place on a timeline and a capture time. Two servers that get the same
 * packets give them the same counts and places, whenever each began.
 *
 * <p>Twins are one source to the brokers, and may be sent a main and a backup encoder under their SSRC. A stream that
 * is not the one on air waits for that one to stop, and then counts on above it.
 */
final class RtpStream {
    private static final long WRAP = 1 << 16;
    static final long BEHIND_NS = 100 * Timing.MS;

    /** An encoder that sends nothing but used numbers for this long has restarted. */
    private static final long RESTART_NS = 50 * Timing.MS;

    /** An encoder that has sent nothing for this long makes way for another. */
    static final long STOPPED_NS = 200 * Timing.MS;

    /** Encoders draw their first timestamp at random, out of a day's worth. A twin's is this near to the one on air. */
    private static final long TWINS_APART_US = 1_000_000;

    private static final long SHORTEST_PACKET_US = 2500;
    private static final long MOST_HELD = STOPPED_NS / 1000 / SHORTEST_PACKET_US;

    private RtpClock clock = new RtpClock();

    /** The last packets, if their numbers have all been used. */
    private final List<RtpPacket> renumbered = new ArrayList<>();

    private final List<RtpPacket> held = new ArrayList<>();
    private @Nullable RtpPacket newest;
    private long highest = -1;
    private boolean beginsAnew;
    private boolean waiting;
    private boolean newEncoder;
    private int afterSkipped = -1;
    private long skippedInARow;
    /** The highest count of a packet that was young enough to be aired. */
    private long highestInTime = -1;

    /** {@code followsBreak} says that no audio before it was lost. */
    record Place(RtpPacket packet, long count, long captureNs, boolean followsBreak) {
        long mediaUs() {
            return mediaUsOf(packet);
        }
    }

    /** Whether the last packet was withheld, because another encoder is on air. */
    boolean isWaiting() {
        return waiting;
    }

    /** How much later the last packet came than its timestamp says. */
    long lagNs() {
        return clock.lagNs();
    }

    /** The sender has answered a check, by the way that its packets take. */
    void onRoundTrip(long roundTripNs) {
        clock.onRoundTrip(roundTripNs);
    }

    void onReport(Rtcp.Sent report, long arrivalNs) {
        clock.onReport(report, arrivalNs);
    }

    /** {@code missedNs} is for how long another encoder could have been aired, and was not. */
    void offer(RtpPacket packet, @Nullable Aired aired, long missedNs, Consumer<Place> sink) {
        if (!waiting && !newEncoder && !beginsAnew && mayBeCountedByATwin(packet, aired)) {
            held.add(packet);
            if (packet.arrivalNs() - held.getFirst().arrivalNs() < STOPPED_NS && held.size() < MOST_HELD) {
                return;
            }
            held.forEach(each -> count(each, aired, missedNs, sink));
        } else {
            count(packet, aired, missedNs, sink);
        }
        beginsAnew = false;
        held.clear();
    }

    /**
     * A stream that missed the last packet before a pause cannot tell how a twin that had it counts on. Its packets are held
     * until that twin's are aired, or it is clear that there is none.
     */
    private boolean mayBeCountedByATwin(RtpPacket packet, @Nullable Aired aired) {
        return aired != null
                && isAnothers(aired)
                && aired.stillNs() >= STOPPED_NS
                && !isTwin(packet, packet.header().indexNear(aired.count()), aired);
    }

    /** Whether its packets are held, so that what is aired should be watched closely. */
    boolean isHolding() {
        return !held.isEmpty();
    }

    private void count(RtpPacket packet, @Nullable Aired aired, long missedNs, Consumer<Place> sink) {
        long count = highest < 0
                ? WRAP + packet.header().sequence()
                : packet.header().indexNear(highest);
        boolean isUsed = count < 0 || reusesNumber(packet, count);
        if (newEncoder && highest >= 0) {
            count += WRAP;
            isUsed = false;
        }
        newEncoder = false;
        waiting &= missedNs < STOPPED_NS;
        if (aired != null && isAnothers(aired)) {
            count = packet.header().indexNear(aired.count());
            isUsed = false;
            if (isTwin(packet, count, aired)) {
                waiting = false;
            } else {
                waiting |= aired.stillNs() < STOPPED_NS;
                count += WRAP; // well clear of the other, should that one come back
            }
        }
        if (!isUsed) {
            renumbered.clear();
            date(packet, count, sink);
            return;
        }
        renumbered.add(packet);
        if (packet.arrivalNs() - renumbered.getFirst().arrivalNs() >= RESTART_NS || renumbered.size() == MOST_HELD) {
            clock.onRestart();
            for (RtpPacket each : renumbered) {
                date(each, count + WRAP, sink);
            }
            renumbered.clear();
        }
    }

    private void date(RtpPacket packet, long nearCount, Consumer<Place> sink) {
        for (RtpClock.Dated each : clock.date(packet)) {
            place(each, each.packet().header().indexNear(nearCount), sink);
        }
    }

    /**
     * Nothing of it can be aired just now. It begins its counts anew, as a twin that has only just started does, since twins
     * learn of each other's wraps and restarts only from what is aired.
     */
    void forgetCounts() {
        beginsAnew = true;
        highest = -1;
        highestInTime = -1;
        newest = null;
    }

    /** The next packet is another encoder's. It is counted as it is by a twin that has been waiting with that one. */
    void onNewEncoder() {
        newEncoder = true;
        clock = new RtpClock();
    }

    /** Leaves the encoder that it waits with for this packet's, if that is the one on air. */
    boolean turnsTo(RtpPacket packet, @Nullable Aired aired) {
        if (!waiting || aired == null || !isTwin(packet, packet.header().indexNear(aired.count()), aired)) {
            return false;
        }
        clock = new RtpClock();
        renumbered.clear();
        return true;
    }

    /** A packet of the stream had no audio to send, so its number is no hole. */
    void onSkipped(RtpPacket packet) {
        skippedInARow = packet.header().sequence() == afterSkipped ? skippedInARow + 1 : 1;
        afterSkipped = (packet.header().sequence() + 1) & 0xffff;
    }

    /** Whether it came through another server, and is ahead of this one. */
    private boolean isAnothers(Aired aired) {
        return newest == null
                || aired.count() > highest
                || (aired.count() == highest && aired.mediaUs() != mediaUsOf(newest));
    }

    /** Whether two packets are of one encoder's stream. */
    static boolean areTwins(RtpPacket packet, RtpPacket earlier) {
        long count = WRAP + earlier.header().sequence();
        Aired known = new Aired(count, mediaUsOf(earlier), packet.arrivalNs() - earlier.arrivalNs());
        return isTwin(packet, packet.header().indexNear(count), known);
    }

    private static boolean isTwin(RtpPacket packet, long count, Aired aired) {
        long aheadUs = aheadUs(packet, aired);
        long ahead = count - aired.count();
        // Its timestamps have run on while nothing was aired.
        return aheadUs >= -TWINS_APART_US
                && aheadUs <= TWINS_APART_US + aired.stillNs() / 1000
                && Long.signum(aheadUs) == Long.signum(ahead)
                && Math.abs(ahead) * SHORTEST_PACKET_US <= Math.abs(aheadUs);
    }

    private static long aheadUs(RtpPacket packet, Aired aired) {
        return Opus.microsecondsOf(packet.header().timestamp() - (int) Opus.ticksOf(aired.mediaUs()));
    }

    private static long mediaUsOf(RtpPacket packet) {
        return Opus.microsecondsOf(Integer.toUnsignedLong(packet.header().timestamp()));
    }

    private boolean reusesNumber(RtpPacket packet, long count) {
        return newest != null
                && count <= highest
                && (count < highest - RtpClock.REORDERED_PACKETS || packet.afterNs(newest) > 0);
    }

    private void place(RtpClock.Dated dated, long count, Consumer<Place> sink) {
        RtpPacket packet = dated.packet();
        long captureNs = dated.captureNs();
        if (waiting) {
            return;
        }
        long unaired = count - highestInTime - 1;
        long skipped = packet.header().sequence() == afterSkipped ? skippedInARow : 0;
        // Numbers that jump further than the timestamps allow for were never used.
        boolean followsLoss = highestInTime >= 0
                && unaired > skipped
                && unaired < WRAP / 2
                && (count <= highest + 1
                        || (newest != null && (count - highest) * SHORTEST_PACKET_US * 1000 <= packet.afterNs(newest)));
        boolean jumped = dated.resumes() || count > highest + (skipped > 0 ? 1 : RtpClock.REORDERED_PACKETS);
        if (packet.arrivalNs() - captureNs < Timing.MAX_AGE_NS) {
            highestInTime = Math.max(highestInTime, count);
        }
        if (count > highest) {
            highest = count;
            newest = packet;
        }
        sink.accept(new Place(packet, count, captureNs, dated.leaps() || (jumped && !followsLoss)));
    }
}
