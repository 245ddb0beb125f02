package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Capabilities;
import com.stagecast.relay.host.linux.Netlink;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Steering;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends through AF_XDP while that is shown to work, and by UDP otherwise. All the threads of one role share it. */
public final class ShortestPath implements Sending {

    /** Stand for any listener when the kernel is asked for a route. They are reserved for documentation. */
    private static final List<Address> FAR_AWAY =
            List.of(Address.ipv4(0xcb007101, 0), new Address(0x20010db8ffff0000L, 1, 0));

    final Supplier<List<Address>> witnesses;
    final Log log;
    final NextHops.Numbers hopNumbers = new NextHops.Numbers();
    final Random random = new SecureRandom();

    private final String interfaceName;
    private final List<Awaited> awaited = new CopyOnWriteArrayList<>();

    private record Awaited(long id, Runnable onAnswer) {}

    /** Takes a sentence for the operator at each change of path. Threads that carry audio call it, so it must not wait. */
    public interface Log {
        void write(boolean isFault, String sentence);
    }

    private ShortestPath(String interfaceName, Supplier<List<Address>> witnesses, Log log) {
        this.log = log;
        this.interfaceName = interfaceName;
        this.witnesses = witnesses;
    }

    /**
     * AF_XDP passes by the host's firewall, so it is tried only if the operator has given the capability or named an interface.
     *
     * @param interfaceName empty for that of the default route
     * @param witnesses ports of other nodes, for the {@link SelfTest}. Any thread may ask for them
     */
    public static Sending choose(String interfaceName, Supplier<List<Address>> witnesses, Log log) throws IOException {
        if (interfaceName.isEmpty() && !Capabilities.wasGivenNetRaw()) {
            log.write(
                    false,
                    "sending by UDP, because the node was not given CAP_NET_RAW, which the cheaper AF_XDP needs");
            return Sending.UDP;
        }
        return new ShortestPath(interfaceName, witnesses, log);
    }

    @Override
    public Outlet open(Socket socket, Counters counters) {
        return new FallbackOutlet(this, socket, counters);
    }

    /** An interface that is not there yet sets no limit. */
    @Override
    public int queues(Address bound) throws IOException {
        NetworkInterface device = find(bound);
        try (Netlink kernel = new Netlink()) {
            return device == null ? Integer.MAX_VALUE : kernel.sendQueues(device.getIndex());
        }
    }

    @Override
    public boolean takesAnswer(byte[] datagram, int length) {
        if (length > Long.BYTES && datagram[0] == Datagram.OFFER) {
            long id = ByteBuffer.wrap(datagram).getLong(1);
            for (Awaited each : awaited) {
                if (each.id() == id) {
                    each.onAnswer().run();
                    return true;
                }
            }
        }
        return false;
    }

    /** A fresh number for probes, whose answers run the given task on whichever thread reads them. */
    long await(Runnable onAnswer) {
        long id = Steering.idFor(Steering.NODES, random);
        awaited.add(new Awaited(id, onAnswer));
        return id;
    }

    void forget(long id) {
        awaited.removeIf(each -> each.id() == id);
    }

    NetworkInterface device(Address bound) throws IOException {
        NetworkInterface device = find(bound);
        if (device == null || !device.isUp()) {
            throw new IOException(
                    interfaceName.isEmpty()
                            ? "the node's address has no default route; name an interface with xdp_interface"
                            : "no interface named " + interfaceName + " is up and has an address");
        }
        return device;
    }

    private @Nullable NetworkInterface find(Address bound) throws IOException {
        return interfaceName.isEmpty() ? ofDefaultRoute(bound) : NetworkInterface.getByName(interfaceName);
    }

    private static @Nullable NetworkInterface ofDefaultRoute(Address bound) throws IOException {
        try (Netlink kernel = new Netlink()) {
            for (Address far : FAR_AWAY) {
                Netlink.Route route = kernel.route(far, bound.isWildcard() ? null : bound);
                if (route != null) {
                    return NetworkInterface.getByIndex(route.interfaceIndex());
                }
            }
            return null;
        }
    }
}
