package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;

import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.protocol.wire.Frame;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;

/** A phone that decodes its frames through a jitter buffer, on a radio link that keeps the order of its datagrams. */
final class PlayingPhone {
    final Phone phone;

    private final Show show;
    private final Radio radio;
    private final Random bursts;
    private final JitterBuffer buffer = new JitterBuffer();
    private final short[] block = JitterBuffer.newBlock();
    private final long[] lastDueNs = new long[2];
    private long overstatedNs;
    private long burstStartNs;
    private long burstEndNs;
    private SoundStats before = SoundStats.NONE;
    private LongSummaryStatistics delaysNs = new LongSummaryStatistics();

    /** Jitter and loss apply each way. A burst takes both ways at once; with none, each datagram is lost by itself. */
    record Radio(int roundTripMs, int jitterMs, int lossPercent, int burstMs) {}

    /** The caster's payloads are replaced by these Opus packets in turn. */
    PlayingPhone(Show show, Phone phone, Radio radio, List<byte[]> packets, long seed) {
        this.show = show;
        this.phone = phone;
        this.radio = radio;
        bursts = new Random(seed);
        burstEndNs = show.world.nowNs();
        phone.onPlay = frame ->
                buffer.offer(with(frame, packets.get((int) (frame.sequence() % packets.size()))), show.world.nowNs());
        phone.frameUse = buffer::frameUse;
        Show.Filter others = show.loses;
        show.loses =
                (from, to, datagram) -> (from.equals(phone.process.address()) || to.equals(phone.process.address()))
                        ? loses(to.equals(phone.process.address()) ? 1 : 0)
                        : others.test(from, to, datagram);
        play();
    }

    void startCounting() {
        phone.startCounting();
        before = buffer.stats();
        delaysNs = new LongSummaryStatistics();
    }

    double concealedPercent() {
        SoundStats now = buffer.stats();
        long concealedNs = now.concealedNs() - before.concealedNs();
        long decodedNs = now.playedNs() + now.recoveredNs() - before.playedNs() - before.recoveredNs();
        return 100.0 * concealedNs / (concealedNs + decodedNs);
    }

    /** From the true time of capture to the device. */
    double meanDelayMs() {
        return delaysNs.getAverage() / MS;
    }

    private void play() {
        buffer.read(block, show.world.nowNs());
        delaysNs.accept(buffer.stats().delayNs() - overstatedNs);
        show.world.after(10 * MS, this::play);
    }

    private Frame with(Frame frame, byte[] packet) {
        overstatedNs = ByteBuffer.wrap(frame.payload()).getLong(Long.BYTES) - frame.captureNs();
        return new Frame(
                frame.grant(),
                frame.sequence(),
                frame.startsTake(),
                frame.mediaUs(),
                frame.durationUs(),
                frame.captureNs(),
                frame.lifeUs(),
                frame.lane(),
                frame.brokerEpoch(),
                packet);
    }

    /** It also sets how long the datagram takes. */
    private boolean loses(int direction) {
        long nowNs = show.world.nowNs();
        long dueNs = nowNs + radio.roundTripMs * MS / 2 + show.world.random().nextLong(radio.jitterMs * MS);
        lastDueNs[direction] = Math.max(lastDueNs[direction] + 1, dueNs);
        phone.uplinkNs = phone.downlinkNs = lastDueNs[direction] - nowNs;
        double share = radio.lossPercent / 100.0;
        if (radio.burstMs == 0) {
            return show.world.random().nextDouble() < share;
        }
        while (nowNs >= burstEndNs) {
            burstStartNs = burstEndNs + (long) (bursts.nextExponential() * radio.burstMs * MS * (1 - share) / share);
            burstEndNs = burstStartNs + (long) (radio.burstMs * MS * bursts.nextDouble(0.5, 1.5));
        }
        return nowNs >= burstStartNs;
    }
}
