package com.stagecast.relay.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Does for this process what a NAT with no hairpin leaves undone: what it sends to its host's public IP goes to the host's own.
 * That is a property of the host, so it holds for every socket.
 */
public final class Hairpin {
    private static final int PATIENCE_MS = 100;
    private static final int TRIES = 3;

    private static volatile @Nullable Rule rule;

    private record Rule(Address publicIp, IntFunction<Address> byPort) {}

    private Hairpin() {}

    /** Whether a datagram to the public address of a port, which must be free, fails to come back to that port. */
    public static boolean isMissing(Address bound, Address advertised) throws IOException {
        byte[] mark = UUID.randomUUID().toString().getBytes(UTF_8);
        try (DatagramSocket socket = new DatagramSocket(bound.toSocketAddress())) {
            socket.setSoTimeout(PATIENCE_MS);
            for (int i = 0; i < TRIES; i++) {
                if (comesBack(socket, new DatagramPacket(mark, mark.length, advertised.toSocketAddress()))) {
                    return false;
                }
            }
            return true;
        }
    }

    /** From now on, what is sent to a port of the public IP goes to where that port is bound. */
    public static void emulate(Address publicIp, IntFunction<Address> byPort) {
        rule = new Rule(publicIp, byPort);
    }

    /** Where to send what is meant for an address. */
    public static Address route(Address to) {
        Rule now = rule;
        return now == null
                        || to.low() != now.publicIp().low()
                        || to.high() != now.publicIp().high()
                ? to
                : now.byPort().apply(to.port());
    }

    /** Other nodes and clients may be sending to the port meanwhile. */
    private static boolean comesBack(DatagramSocket socket, DatagramPacket probe) {
        byte[] heard = new byte[probe.getLength()];
        long startNs = System.nanoTime();
        try {
            socket.send(probe);
            do {
                socket.receive(new DatagramPacket(heard, heard.length));
            } while (!Arrays.equals(heard, probe.getData()) && System.nanoTime() - startNs < PATIENCE_MS * Timing.MS);
        } catch (IOException _) {
            // No answer in time, or no route.
        }
        return Arrays.equals(heard, probe.getData());
    }
}
