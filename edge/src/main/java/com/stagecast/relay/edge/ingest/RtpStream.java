package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.Aired;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives RTP packets what a frame needs: a count, a place on a timeline and a capture time. Two servers that get the same
 * packets give them the same counts and places, whenever each began.
 *
 * <p>A packet that is behind is placed as that, which may have it dropped further on. If it turns out to have begun a new
 * timeline, it is placed again, so a break costs a short delay and no audio.
 *
 * <p>Servers that were given one SSRC are one source to the brokers, yet may be fed by different encoders. A stream that
 * is not the one on air waits for that one to stop, and then counts on above it.
 */
final class RtpStream {
    private static final long WRAP = 1 << 16;
    private static final long BEHIND_NS = 100 * Timing.MS;

    /** A packet that is further out of line than this was not merely overtaken. */
    private static final long REORDERED_PACKETS = 25;

    /** An encoder that has sent nothing for this long makes way for another. */
    static final long STOPPED_NS = 200 * Timing.MS;

    /** Encoders draw their first timestamp at random, out of a day's worth. A twin's is this near to the one on air. */
    private static final long TWINS_APART_US = 1_000_000;

    private static final long SHORTEST_PACKET_US = 2500;

    private CaptureClock clock = new CaptureClock();
    private final Stragglers stragglers = new Stragglers();
    private @Nullable RtpPacket newest;
    private long highest = -1;
    private boolean waiting;
    private boolean newEncoder;
    private int afterSkipped = -1;

    /** {@code followsBreak} says that nothing before it is worth waiting for. */
    record Place(RtpPacket packet, long count, long captureNs, boolean followsBreak) {
        long mediaUs() {
            return mediaUsOf(packet);
        }
    }

    /** Whether the last packet was withheld, because another encoder is on air. */
    boolean isWaiting() {
        return waiting;
    }

    /** {@code missedNs} is for how long another encoder could have been aired, and was not. */
    void offer(RtpPacket packet, @Nullable Aired aired, long missedNs, Consumer<Place> sink) {
        long count = highest < 0
                ? WRAP + packet.header().sequence()
                : packet.header().indexNear(highest);
        boolean renumbered = count < 0 || reusesNumber(packet, count);
        if (newEncoder && highest >= 0) {
            count += WRAP;
            renumbered = false;
        }
        newEncoder = false;
        waiting &= missedNs < STOPPED_NS;
        if (aired != null && isAnothers(aired)) {
            count = packet.header().indexNear(aired.count());
            renumbered = false;
            if (isTwin(packet, count, aired) || (newest == null && !waiting && resumes(packet, count, aired))) {
                waiting = false;
            } else {
                waiting |= aired.stillNs() < STOPPED_NS;
                count += WRAP; // well clear of the other, should that one come back
            }
        }
        long captureNs = clock.date(packet);

        if (!renumbered && packet.arrivalNs() - captureNs <= BEHIND_NS) {
            stragglers.clear();
        } else {
            List<RtpPacket> run = stragglers.add(packet);
            if (!run.isEmpty()) {
                startOver(run, renumbered ? count + WRAP : count, sink);
                return;
            }
        }
        if (!renumbered) {
            place(packet, count, captureNs, false, sink);
        }
    }

    /**
     * Nothing of it can be aired just now. It begins its counts anew, as a twin that has only just started does, since twins
     * learn of each other's wraps and restarts only from what is aired.
     */
    void forgetCounts() {
        highest = -1;
        newest = null;
    }

    /** The next packet is another encoder's. It is counted as it is by a twin that has been waiting with that one. */
    void onNewEncoder() {
        newEncoder = true;
    }

    /** Leaves the encoder that it waits with for this packet's, if that is the one on air. */
    boolean turnsTo(RtpPacket packet, @Nullable Aired aired) {
        if (!waiting || aired == null || !isTwin(packet, packet.header().indexNear(aired.count()), aired)) {
            return false;
        }
        clock = new CaptureClock();
        stragglers.clear();
        return true;
    }

    /** A packet of the stream had no audio to send, so its number is no hole. */
    void onSkipped(RtpPacket packet) {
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

    /**
     * Whether a packet goes on from the one on air, after a pause of any length. A stream that began during the pause has not
     * seen all of it. The encoder's numbers have either stood still or kept step with its timestamps.
     */
    private static boolean resumes(RtpPacket packet, long count, Aired aired) {
        long aheadUs = aheadUs(packet, aired);
        long ahead = count - aired.count();
        return aired.stillNs() >= STOPPED_NS
                && ahead > 0
                && aheadUs > 0
                && (ahead <= REORDERED_PACKETS || Math.abs(aheadUs - ahead * packet.durationUs()) <= TWINS_APART_US);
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
                && (count < highest - REORDERED_PACKETS || packet.afterNs(newest) > 0);
    }

    private void startOver(List<RtpPacket> run, long lastCount, Consumer<Place> sink) {
        clock.restartAt(run.getFirst());
        for (int i = 0; i < run.size(); i++) {
            RtpPacket packet = run.get(i);
            place(packet, packet.header().indexNear(lastCount), clock.date(packet), i == 0, sink);
        }
    }

    private void place(RtpPacket packet, long count, long captureNs, boolean startsOver, Consumer<Place> sink) {
        if (waiting) {
            return;
        }
        boolean followsSkip = count > highest + 1 && packet.header().sequence() == afterSkipped;
        boolean jumped = clock.hasLeapt() || count > highest + REORDERED_PACKETS;
        if (count > highest) {
            highest = count;
            newest = packet;
        }
        sink.accept(new Place(packet, count, captureNs, startsOver || followsSkip || jumped));
    }
}
