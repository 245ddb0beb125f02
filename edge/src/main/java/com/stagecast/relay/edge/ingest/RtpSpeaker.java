package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.live.LiveClock;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Speaks plain RTP into a room from the encoder's own host. Packets are dated before they cross any network, and go to both
 * brokers. It ranks as an encoder: it waits while another source is on air, and makes way when its packets stop.
 */
public final class RtpSpeaker implements Machine {
    /** A hole in the numbers shows a loss. A longer one would show no more. */
    private static final int LONGEST_HOLE = 100;

    private final Env env;
    private final SpeakerMachine speaker;
    private final ToIntFunction<byte[]> levels;
    private @Nullable Run run;

    /** An Opus packet's place among those that its encoder has sent, lost ones included. */
    private record Numbered(RtpPacket packet, long number) {}

    /** @param levels measures the {@linkplain com.stagecast.relay.protocol.listen.Track#level(int) level} of each packet in turn */
    public RtpSpeaker(Env env, Relay relay, String token, ToIntFunction<byte[]> levels, SpeakerEvents events) {
        this.env = env;
        this.levels = levels;
        speaker = new SpeakerMachine(env, relay, token, new SpeakerOptions(0, true), events);
    }

    /** Takes a datagram that came to the RTP port at this time. Of several encoders, one is heard until it stops. */
    public void onRtp(Address from, byte[] datagram, long arrivalNs) {
        Reader in = new Reader(datagram);
        if (RtpHeader.isRtcp(in)) {
            return;
        }
        RtpPacket packet;
        try {
            RtpHeader header = RtpHeader.read(in);
            packet = new RtpPacket(header, header.withoutPadding(in.raw(in.remaining())), arrivalNs);
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
            return;
        }
        if (run == null || !run.isContinuedBy(from, packet)) {
            if (run != null && !run.from.equals(from) && arrivalNs - run.newest.arrivalNs() < RtpStream.STOPPED_NS) {
                env.counters().dropped("rtp_second_encoder").increment();
                return;
            }
            run = new Run(from, packet);
        } else if (!run.advanceTo(packet)) {
            return;
        }
        run.filter.offer(packet);
    }

    /** Whether its packets have been too old to send for a second. */
    public boolean isLate() {
        return run != null && run.isLate;
    }

    public void close() {
        speaker.close();
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        speaker.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        return speaker.onTick();
    }

    /** What one encoder sends until it restarts. */
    private final class Run {
        final Address from;
        final OpusFilter filter =
                new OpusFilter(this::date, _ -> {}, env.counters().dropped("ingest_not_audio"));
        RtpPacket newest;
        boolean isLate;

        private final LiveClock<Numbered> clock = new LiveClock<>();
        private @Nullable RtpPacket lastDated;
        private long stampNs;
        private long number;
        private long lastSent = -1;

        Run(Address from, RtpPacket first) {
            this.from = from;
            newest = first;
        }

        boolean isContinuedBy(Address sender, RtpPacket packet) {
            return sender.equals(from)
                    && packet.header().ssrc() == newest.header().ssrc()
                    && packet.numbersAfter(newest) >= -RtpClock.REORDERED_PACKETS
                    && !RtpClock.showsRestart(packet, newest);
        }

        /** Returns false for a packet that is a repeat, or has been overtaken. */
        boolean advanceTo(RtpPacket packet) {
            int ahead = packet.numbersAfter(newest);
            if (ahead > 0) {
                number += ahead - 1;
                newest = packet;
            }
            return ahead > 0;
        }

        private void date(RtpPacket packet) {
            number++;
            if (packet.durationUs() == 0 || packet.payload().length > Frame.MAX_PAYLOAD_BYTES) {
                env.counters()
                        .dropped(packet.durationUs() == 0 ? "ingest_not_opus" : "ingest_oversize")
                        .increment();
                return;
            }
            stampNs += lastDated == null ? 0 : packet.afterNs(lastDated);
            lastDated = packet;
            var due = clock.onRead(
                    new Numbered(packet, number), stampNs, packet.durationUs() * 1000L, packet.arrivalNs(), true);
            isLate = due.isEmpty() && (isLate || clock.isLate());
            due.forEach(each -> send(each.sound(), each.captureNs()));
        }

        private void send(Numbered next, long captureNs) {
            long hole = lastSent < 0 ? 0 : Math.min(LONGEST_HOLE, next.number - lastSent - 1);
            for (int i = 0; i < hole; i++) {
                speaker.skipLost();
            }
            lastSent = next.number;
            byte[] opus = next.packet.payload();
            speaker.send(opus, next.packet.durationUs(), captureNs, levels.applyAsInt(opus));
        }
    }
}
