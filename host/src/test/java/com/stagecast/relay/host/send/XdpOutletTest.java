package com.stagecast.relay.host.send;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.Port;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The kernel of a second network namespace is the judge: a frame with any fault never reaches its socket. */
@Timeout(TwoNamespaces.LIFE_S)
@RealTime
class XdpOutletTest {
    @Test
    void ordinarySocketsAcceptEveryLengthOverIpv4AndIpv6OnTheLinkAndBehindAGateway() throws Exception {
        assertThat(TwoNamespaces.run(XdpOutletTest.class, "", "send"))
                .contains(
                        "checked 192.0.2.2",
                        "checked 198.51.100.9",
                        "checked 2001:db8::2",
                        "checked 2001:db8:1::9",
                        "checked copies");
    }

    public static void main(String[] args) throws Exception {
        if (args[0].equals("echo")) {
            TwoNamespaces.echo(_ -> {});
        }
        Counters counters = new Counters();
        try (MachineLoop loop = MachineLoop.bind(
                "near",
                new Address(0, 0, 0),
                (Socket socket, Counters _) ->
                        XdpOutlet.open(NetworkInterface.getByName("near"), socket, counters, new NextHops.Numbers()))) {
            Probe replies = loop.start(_ -> Probe.silent());
            Probe sharedReplies = Probe.silent();
            Port shared = loop.ask(() -> openSecondPort(loop, sharedReplies)).join();
            List<Address> all = new ArrayList<>();
            for (String ip : new String[] {"192.0.2.2", "198.51.100.9", "2001:db8::2", "2001:db8:1::9"}) {
                Address to = Address.of(new InetSocketAddress(InetAddress.ofLiteral(ip), TwoNamespaces.ECHO_PORT));
                long before = counters.get("xdp_sent_total").value();
                checkEveryLength(loop, replies, to);
                assertThat(counters.get("xdp_sent_total").value() - before).isGreaterThan(Datagram.MAX_BYTES / 2);
                Address second = Address.of(
                        new InetSocketAddress(InetAddress.ofLiteral(to.isIpv4() ? "192.0.2.77" : "2001:db8::77"), 0));
                before = counters.get("xdp_sent_total").value();
                checkEveryLength(loop, replies, new Address(to.high(), to.low(), to.port(), second));
                assertThat(counters.get("xdp_sent_total").value() - before).isGreaterThan(Datagram.MAX_BYTES / 2);
                before = counters.get("xdp_sent_total").value();
                checkEveryLength(shared, sharedReplies, to);
                assertThat(counters.get("xdp_sent_total").value() - before).isGreaterThan(Datagram.MAX_BYTES / 2);
                System.out.println("checked " + ip);
                all.add(to);
            }
            long before = counters.get("xdp_sent_total").value();
            checkCopies(loop, replies, all);
            assertThat(counters.get("xdp_sent_total").value() - before).isGreaterThan(3 * Datagram.MAX_BYTES);
            System.out.println("checked copies");
        }
    }

    /** Each copy's own bytes are its index. */
    record Numbered(List<Address> all, byte[] datagram, long[] routeNotes) implements Copies {
        @Override
        public int count() {
            return all.size();
        }

        @Override
        public int length() {
            return datagram.length;
        }

        @Override
        public Address to(int index) {
            return all.get(index);
        }

        @Override
        public byte[] copy(int index) {
            byte[] copy = datagram.clone();
            Arrays.fill(copy, 0, Math.min(length(), OWN_BYTES), (byte) index);
            return copy;
        }
    }

    private static void checkCopies(Env loop, Probe replies, List<Address> all) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(1);
        long[] notes = new long[all.size()];
        for (int length = 1; length <= Datagram.MAX_BYTES; length++) {
            Numbered copies = new Numbered(all, new byte[length], notes);
            random.nextBytes(copies.datagram());
            loop.post(() -> loop.sendCopies(copies));
            Set<Byte> arrived = new HashSet<>();
            for (int i = 0; i < all.size(); i++) {
                Probe.Received reply = TwoNamespaces.nextEcho(replies);
                byte index = reply.bytes()[0];
                assertThat(reply.bytes()).isEqualTo(copies.copy(index));
                assertThat(reply.from().isIpv4()).isEqualTo(all.get(index).isIpv4());
                arrived.add(index);
            }
            assertThat(arrived).hasSameSizeAs(all);
        }
    }

    private static Port openSecondPort(MachineLoop loop, Probe replies) {
        try {
            Port port = loop.openForFanOut(0);
            port.start(replies);
            return port;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void checkEveryLength(Env loop, Probe replies, Address to) throws InterruptedException {
        Probe.await(() -> {
            loop.post(() -> loop.send(to, new byte[0], 0));
            return replies.waiting() > 0;
        });
        SplittableRandom random = new SplittableRandom(1);
        for (int length = 1; length <= Datagram.MAX_BYTES; length++) {
            byte[] datagram = new byte[length];
            random.nextBytes(datagram);
            loop.post(() -> loop.send(to, datagram, datagram.length));
            var reply = TwoNamespaces.nextEcho(replies);
            if (to.via() != null) {
                assertThat(reply.from().via()).as("where the echo went").isEqualTo(to.via());
            }
            assertThat(Arrays.equals(reply.bytes(), datagram))
                    .as("length %d to %s", length, to)
                    .isTrue();
        }
    }
}
