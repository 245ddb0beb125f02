package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives RTP packets what a frame needs: a count, a place on a timeline and a capture time. Two servers that get the same
 * packets give them the same counts and places, whenever each began.
 *
 * <p>A packet that is behind is placed as that, which may have it dropped further on. If it turns out to have begun a new
 * timeline, it is placed again, so a break costs a short delay and no audio.
 */
final class RtpStream {
    private static final long WRAP = 1 << 16;
    private static final long BEHIND_NS = 100 * Timing.MS;

    /** A packet that is further out of line than this was not merely overtaken. */
    private static final long REORDERED_PACKETS = 25;

    private final Consumer<Place> sink;
    private final CaptureClock clock = new CaptureClock();
    private final Stragglers stragglers = new Stragglers();
    private @Nullable RtpPacket newest;
    private long highest = -1;
    private boolean hasMatchedBrokers;
    private int afterSkipped = -1;

    /** {@code followsBreak} says that nothing before it is worth waiting for. */
    record Place(RtpPacket packet, long count, long captureNs, boolean followsBreak) {
        long mediaUs() {
            return Opus.microsecondsOf(Integer.toUnsignedLong(packet.header().timestamp()));
        }
    }

    RtpStream(Consumer<Place> sink) {
        this.sink = sink;
    }

    /** {@code brokersHighest} is the highest count that any twin has had admitted, and negative if there is none. */
    void offer(RtpPacket packet, long brokersHighest) {
        long known = Math.max(highest, brokersHighest);
        long count =
                known < 0 ? WRAP + packet.header().sequence() : packet.header().indexNear(known);
        // Once it has been in step with the brokers, to lag behind them is only to be the slower twin.
        boolean behindBrokers = count < brokersHighest - REORDERED_PACKETS;
        hasMatchedBrokers |= brokersHighest >= 0 && !behindBrokers;
        boolean renumbered = count < 0 || reusesNumber(packet, count) || (behindBrokers && !hasMatchedBrokers);
        long captureNs = clock.date(packet);

        if (!renumbered && packet.arrivalNs() - captureNs <= BEHIND_NS) {
            stragglers.clear();
        } else {
            List<RtpPacket> run = stragglers.add(packet);
            if (!run.isEmpty()) {
                startOver(run, renumbered ? count + WRAP : count);
                return;
            }
        }
        if (!renumbered) {
            place(packet, count, captureNs, false);
        }
    }

    /** A packet of the stream had no audio to send, so its number is no hole. */
    void onSkipped(RtpPacket packet) {
        afterSkipped = (packet.header().sequence() + 1) & 0xffff;
    }

    private boolean reusesNumber(RtpPacket packet, long count) {
        return newest != null
                && count <= highest
                && (count < highest - REORDERED_PACKETS || packet.afterNs(newest) > 0);
    }

    private void startOver(List<RtpPacket> run, long lastCount) {
        clock.restartAt(run.getFirst());
        for (int i = 0; i < run.size(); i++) {
            RtpPacket packet = run.get(i);
            place(packet, packet.header().indexNear(lastCount), clock.date(packet), i == 0);
        }
    }

    private void place(RtpPacket packet, long count, long captureNs, boolean startsOver) {
        boolean followsSkip = count > highest + 1 && packet.header().sequence() == afterSkipped;
        boolean jumped = clock.hasLeapt() || count > highest + REORDERED_PACKETS;
        if (count > highest) {
            highest = count;
            newest = packet;
        }
        sink.accept(new Place(packet, count, captureNs, startsOver || followsSkip || jumped));
    }
}
