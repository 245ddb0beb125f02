package com.stagecast.relay.drill.access;

import com.stagecast.relay.drill.swarm.Wire;
import com.stagecast.relay.host.Loop;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One host's part of the network between servers and simulated clients. A server sends each client its own datagram, at
 * its own address, and gets each of the client's from there. Between hosts they travel in trunks, which are large
 * packets. Nothing is repeated or put in order, so whatever befalls a trunk befalls its datagrams.
 */
public final class AccessNetwork implements AutoCloseable {
    public static final int MIN_TRUNK_BYTES = Trunk.HEAD_BYTES + Parcel.MAX_BYTES;
    public static final int MAX_TRUNK_BYTES = 65_507;

    private static final int BUFFER_BYTES = 64 << 20;

    /** How often a spare thread looks for work. Together they look about as often as the first. */
    static final long SPARE_POLL_NS = 4 * Timing.MS;

    /** Four threads can pass on what a stampede sends to a host's servers, and one cannot. */
    private static final int MOST_SPARES = 3;

    /** Each is read every millisecond, and a thread can pack what about this many cores send. */
    private static final int MOST_GATEWAYS = 16;

    private final Ends ends;
    private final List<Packer> packers = new ArrayList<>();
    private final List<Unpacker> unpackers = new ArrayList<>();

    /**
     * What all threads use.
     *
     * @param gateways have every client's address, as far as this host's servers can tell. There is one for each core, since
     *     servers that all send to one socket spend a tenth of their time on its cache lines
     */
    record Ends(
            Atlas atlas,
            int self,
            long runId,
            LongSupplier clock,
            List<Socket> gateways,
            Socket trunks,
            List<Line> lines) {
        @Nullable
        Line lineOf(int clientIp) {
            long line = Math.floorDiv(
                    (long) clientIp - atlas.firstClientIp(self), atlas.blockSize() / Math.max(1, lines.size()));
            return line >= 0 && line < lines.size() ? lines.get((int) line) : null;
        }
    }

    /**
     * What a host has carried. Over all hosts, the datagrams that were packed and not unpacked were lost in trunks.
     *
     * @param packed includes those that were lost because this host packed too slowly
     */
    public record Traffic(long packed, long unpacked, long packets) {
        public static final Traffic NONE = new Traffic(0, 0, 0);
    }

    /**
     * Starts carrying.
     *
     * @param self this host's place in the atlas
     * @param clientPort the port that this host's servers see every client at, or 0 for any
     * @param lines how many swarms this host has
     * @param waitNs how long a trunk that is not full waits for more datagrams
     * @param clock the drill's
     */
    public AccessNetwork(
            Atlas atlas,
            int self,
            int clientPort,
            int lines,
            int trunkBytes,
            long waitNs,
            long runId,
            LongSupplier clock)
            throws IOException {
        Socket gateway = Socket.udp(Address.ipv4(0, clientPort));
        List<Socket> gateways = new ArrayList<>(List.of(gateway));
        Socket trunks;
        try {
            gateways.addAll(
                    gateway.shareByCore(Math.min(Runtime.getRuntime().availableProcessors(), MOST_GATEWAYS) - 1));
            trunks = Socket.udp(atlas.trunkEnd(self));
        } catch (IOException e) {
            gateways.forEach(Socket::close);
            throw e;
        }
        gateways.forEach(each -> each.requestBuffers(BUFFER_BYTES));
        gateways.forEach(Socket::stampArrivals);
        trunks.requestBuffers(BUFFER_BYTES);
        int ips = atlas.blockSize() / Math.max(1, lines);
        int port = gateway.localAddress().port();
        List<Line> own = IntStream.range(0, lines)
                .mapToObj(line -> new Line(atlas, atlas.firstClientIp(self) + line * ips, ips, port))
                .toList();
        ends = new Ends(atlas, self, runId, clock, List.copyOf(gateways), trunks, own);
        packers.add(new Packer(ends, trunkBytes, waitNs, null));
        unpackers.add(new Unpacker(ends, 0));
        // A line's pipes have one thread at each end.
        int spares = lines > 0 ? 0 : Math.min(MOST_SPARES, gateways.size() - 1);
        for (int number = 1; number <= spares; number++) {
            unpackers.add(new Unpacker(ends, number));
        }
        if (spares > 0) {
            packers.add(new Packer(ends, trunkBytes, waitNs, packers.getFirst()));
        }
    }

    /** For one swarm. */
    public Wire line(int number) {
        return ends.lines.get(number);
    }

    public List<Loop> threads() {
        return Stream.<Loop>concat(packers.stream(), unpackers.stream()).toList();
    }

    public Traffic traffic() {
        long drops = ends.gateways.stream().mapToLong(Socket::kernelDrops).sum();
        return new Traffic(
                packers.stream().mapToLong(packer -> packer.packed.value()).sum() + drops,
                unpackers.stream()
                        .mapToLong(unpacker -> unpacker.unpacked.value())
                        .sum(),
                packers.stream().mapToLong(packer -> packer.packets.value()).sum());
    }

    /** The longest that a datagram took from another host's packing to this one's unpacking, since the last call. */
    public long takeWorstDelayNs() {
        return unpackers.stream().mapToLong(Unpacker::takeWorstDelayNs).max().orElse(0);
    }

    /** Why the run may not be what was asked for. */
    public List<String> troubles() {
        List<String> troubles = new ArrayList<>();
        if (packers.stream().anyMatch(packer -> packer.tooLarge.value() > 0)) {
            troubles.add("trunk_bytes is more than the network's packets hold");
        }
        if (!threads().stream().allMatch(Loop::isAlive)) {
            troubles.add("a thread of the access network has stopped; see the log");
        }
        return troubles;
    }

    @Override
    public void close() {
        threads().forEach(Loop::close);
        ends.gateways.forEach(Socket::close);
        ends.trunks.close();
    }
}
