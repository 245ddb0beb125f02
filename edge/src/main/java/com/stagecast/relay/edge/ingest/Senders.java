package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.env.Address;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes on one encoder's packets, of several that may send one SSRC to this node. Another waits until that one has
 * stopped. It may be the same encoder, restarted on another port, so what it has sent since is then passed on too.
 * One that is on air through another node does not wait, since this node is to stand in for that.
 */
final class Senders {
    /** What waits is 200 ms old at most, and may come in packets of 2.5 ms. */
    private static final int MOST_HELD = 128;

    private final Consumer<RtpPacket> sink;
    private final Predicate<RtpPacket> turnsTo;
    private final Queue<Sent> held = new ArrayDeque<>();
    private @Nullable Sent last;

    private record Sent(Address from, RtpPacket packet) {}

    Senders(Consumer<RtpPacket> sink, Predicate<RtpPacket> turnsTo) {
        this.sink = sink;
        this.turnsTo = turnsTo;
    }

    void offer(Address from, RtpPacket packet) {
        Sent sent = new Sent(from, packet);
        if (last == null || last.from().equals(from)) {
            pass(sent);
        } else if (RtpStream.areTwins(packet, last.packet())) { // by a second path, or from a NAT's new port
            if (packet.afterNs(last.packet()) > 0) {
                pass(sent);
            } else {
                sink.accept(packet);
            }
        } else if (turnsTo.test(packet)) {
            pass(sent);
        } else if (packet.arrivalNs() - last.packet().arrivalNs() >= RtpStream.STOPPED_NS) {
            List<Sent> own =
                    held.stream().filter(each -> each.from().equals(from)).toList();
            own.forEach(this::pass);
            pass(sent);
        } else if (held.size() < MOST_HELD) {
            held.add(sent);
        }
    }

    private void pass(Sent sent) {
        held.clear();
        last = sent;
        sink.accept(sent.packet());
    }
}
