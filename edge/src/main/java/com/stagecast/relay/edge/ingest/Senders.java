package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.env.Address;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes on one encoder's packets, of several that may send one SSRC to this node. Another waits until that one has
 * stopped. It may be the same encoder, restarted on another port, so what it has sent since is then passed on too.
 * One that is on air through another node does not wait, since this node is to stand in for that.
 *
 * <p>A silence may be this node's own. So an encoder that has sent beside the first must show that it got through while the
 * first did not, and the brokers must have said since whether the first is on air through another node.
 */
final class Senders {
    /** What waits is little over 200 ms old, and may come in packets of 2.5 ms. */
    private static final int MOST_HELD = 128;

    private static final int MOST_RIVALS = 8;

    private final Consumer<RtpPacket> sink;
    private final Air air;
    private final Queue<Sent> held = new ArrayDeque<>();
    private final SequencedSet<Address> rivals = new LinkedHashSet<>();
    private @Nullable Sent last;

    /** What the brokers say. */
    interface Air {
        /** See {@link RtpStream#turnsTo}. */
        boolean turnsTo(RtpPacket packet);

        /** Whether their word is from this time or later. If it is not, they are asked. */
        boolean isKnownSince(long timeNs);

        /** See {@link RtpStream#onNewEncoder}. */
        void onNewEncoder();
    }

    private record Sent(Address from, RtpPacket packet) {}

    Senders(Consumer<RtpPacket> sink, Air air) {
        this.sink = sink;
        this.air = air;
    }

    void offer(Address from, RtpPacket packet) {
        Sent sent = new Sent(from, packet);
        if (last == null || last.from().equals(from)) {
            held.forEach(each -> noteRival(each.from()));
            pass(sent);
        } else if (RtpStream.areTwins(packet, last.packet())) { // by a second path, or from a NAT's new port
            if (packet.afterNs(last.packet()) > 0) {
                pass(sent);
            } else {
                sink.accept(packet);
            }
        } else if (air.turnsTo(packet)) {
            pass(sent);
        } else {
            hold(sent, last.packet().arrivalNs() + RtpStream.STOPPED_NS);
        }
    }

    private void hold(Sent sent, long untilNs) {
        if (held.size() == MOST_HELD) {
            held.remove();
        }
        held.add(sent);
        if (sent.packet().arrivalNs() >= untilNs && air.isKnownSince(untilNs)) {
            List<Sent> own = held.stream()
                    .filter(each -> each.from().equals(sent.from()))
                    .toList();
            if (!rivals.contains(sent.from())
                    || cameThroughNs(own) >= RtpStream.STOPPED_NS
                    || held.size() == MOST_HELD) {
                air.onNewEncoder();
                own.forEach(this::pass);
            }
        }
    }

    /** How much of an encoder's timeline these packets cover, leaving out any loss that is long enough to be the silence. */
    private static long cameThroughNs(List<Sent> own) {
        long sumNs = 0;
        for (int i = 1; i < own.size(); i++) {
            RtpPacket before = own.get(i - 1).packet();
            RtpPacket packet = own.get(i).packet();
            long stepNs = Math.max(0, packet.afterNs(before));
            boolean follows = packet.header().sequence() == ((before.header().sequence() + 1) & 0xffff);
            if (follows || stepNs <= RtpStream.STOPPED_NS / 2) {
                sumNs += stepNs;
            }
        }
        return sumNs;
    }

    private void noteRival(Address from) {
        rivals.addLast(from);
        if (rivals.size() > MOST_RIVALS) {
            rivals.removeFirst();
        }
    }

    private void pass(Sent sent) {
        held.clear();
        last = sent;
        sink.accept(sent.packet());
    }
}
