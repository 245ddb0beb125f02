package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Picks servers of one cell for a listener. Each room ranks the servers in an order of its own, the same at every door,
 * and uses as many from the top as its size calls for, and enough to double in. Among those the pick is random, in proportion to free seats:
 * sending everybody to the emptiest would swamp it before its next report.
 */
public final class Placement {
    /** A room takes one more server for this many listeners. A server's feed costs it about as much as two of them. */
    public static final int LISTENERS_PER_SERVER = 64;

    static final Placement NONE = new Placement(List.of());

    /** Once joins wait this long, a server that has been slow is offered like any other. One that still is asks for fewer. */
    private static final long RUSH_WAIT_NS = 200 * Timing.MS;

    private static final long INDEX_MASK = 0xffff;

    private final int live;
    private final List<Server> withSeats;

    record Server(Node node, int freeSeats, int weight) {
        Server(Node node, int freeSeats) {
            this(node, freeSeats, Weight.FULL);
        }

        Server weighted(int leastWeight) {
            long seats = (long) freeSeats * Math.max(weight, leastWeight);
            return new Server(node, (int) Math.ceilDiv(seats, Weight.FULL), weight);
        }
    }

    /**
     * Each server's free seats count by its {@link Weight}. A slow seat is better than none, so the last ones count in full. It is also
     * better than a queue, so weights count for less as joins wait longer.
     *
     * @param joinWaitNs how long joins wait at the cell's servers, on average
     */
    static Placement byWeight(List<Server> servers, long joinWaitNs) {
        int leastWeight = (int) (Weight.FULL * Math.min(joinWaitNs, RUSH_WAIT_NS) / RUSH_WAIT_NS);
        Placement weighted = new Placement(
                servers.stream().map(server -> server.weighted(leastWeight)).toList());
        return weighted.withSeats.isEmpty() ? new Placement(servers) : weighted;
    }

    Placement(List<Server> servers) {
        this(servers.size(), servers);
    }

    private Placement(int live, List<Server> servers) {
        this.live = live;
        withSeats = servers.stream().filter(server -> server.freeSeats() > 0).toList();
    }

    /** A room's liking for a server or a cell, which any two nodes agree on. */
    public static long affinity(long room, String name) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(room) + name.hashCode());
    }

    /** The same, as if the servers that fail a test were full. */
    public Placement among(Predicate<Node> test) {
        return new Placement(
                live,
                withSeats.stream().filter(server -> test.test(server.node())).toList());
    }

    /** How many servers there are, full ones included. */
    public int size() {
        return live;
    }

    List<Server> withSeats() {
        return withSeats;
    }

    boolean hasSeatBesides(String name) {
        return withSeats.size() > 1
                || (withSeats.size() == 1 && !withSeats.getFirst().node().name().equals(name));
    }

    /** Up to {@code count} servers with a free seat, best first, for a room with this many listeners in the cell. */
    public List<Node> pick(long room, long listeners, int count, RandomGenerator random) {
        List<Server> left = inOrder(room, listeners);
        int width = widthWithRoom(left, listeners);
        List<Node> picked = new ArrayList<>(count);
        for (; picked.size() < count && !left.isEmpty(); width--) {
            // Whoever gets to the last has found the others full: the room has outgrown what any door knew of it.
            boolean isLastResort = picked.size() == Route.MAX_SERVERS - 1;
            int among = isLastResort ? left.size() : Math.clamp(width, 1, left.size());
            picked.add(left.remove(draw(left.subList(0, among), random)).node());
        }
        return picked;
    }

    /** The named server, if {@link #pick} puts it first at least half as often as the mean of those that it may. */
    public @Nullable Node ifAmongBest(String name, long room, long listeners) {
        List<Server> servers = inOrder(room, listeners);
        List<Server> best = servers.subList(0, Math.min(servers.size(), widthWithRoom(servers, listeners)));
        Server named = null;
        long free = 0;
        for (Server server : best) {
            named = server.node().name().equals(name) ? server : named;
            free += server.freeSeats();
        }
        return named != null && 2L * named.freeSeats() * best.size() >= free ? named.node() : null;
    }

    private List<Server> inOrder(long room, long listeners) {
        return width(listeners) >= withSeats.size()
                ? new ArrayList<>(withSeats)
                : ranked(room, withSeats, Server::node);
    }

    /** The room's width, or more if those servers lack the seats for it to double. */
    private static int widthWithRoom(List<Server> inOrder, long listeners) {
        int width = width(listeners);
        long free = 0;
        for (int i = 0; i < inOrder.size() && free < listeners; i++) {
            free += inOrder.get(i).freeSeats();
            width = Math.max(width, i + 1);
        }
        return width;
    }

    /** How many servers a room with this many listeners in the cell is spread over. */
    static int width(long listeners) {
        return Math.clamp(1 + listeners / LISTENERS_PER_SERVER, 1, Integer.MAX_VALUE);
    }

    /** Some servers in a room's own order. */
    static <T> List<T> ranked(long room, List<T> servers, Function<T, Node> node) {
        long[] keys = new long[servers.size()];
        Arrays.setAll(keys, i -> (affinity(room, node.apply(servers.get(i)).name()) & ~INDEX_MASK) | i);
        Arrays.sort(keys);
        List<T> ranked = new ArrayList<>(keys.length);
        for (long key : keys) {
            ranked.add(servers.get((int) (key & INDEX_MASK)));
        }
        return ranked;
    }

    private static int draw(List<Server> servers, RandomGenerator random) {
        long seats = 0;
        for (Server server : servers) {
            seats += server.freeSeats();
        }
        int index = -1;
        for (long seat = random.nextLong(seats);
                seat >= 0;
                seat -= servers.get(index).freeSeats()) {
            index++;
        }
        return index;
    }
}
