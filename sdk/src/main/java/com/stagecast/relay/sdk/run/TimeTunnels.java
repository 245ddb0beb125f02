package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries a speaker's questions about the time of day while it has no UDP. Any door's answer will do, but only a near one's is
 * worth much, and the brokers' tunnels may go through far doors. So it opens a tunnel to every door, puts the same question to
 * them all, and keeps the one that answers first.
 */
final class TimeTunnels {
    /** A far door's handshakes take this long, with a redirection. An answer before then may only have had a head start. */
    private static final long OPENING_NS = 2500 * Timing.MS;

    /** A time that is this old is 20 ms behind, for drift. */
    private static final long LOOK_AGAIN_NS = 20 * Timing.SECOND;

    /** Those that a door names, and one of the URL's. */
    private static final int MOST_DOORS = Route.MAX_DOORS_FOR_A_SPEAKER + 1;

    private final Function<Address, @Nullable Tunnel> opener;
    private final Set<Address> doors = new LinkedHashSet<>();
    private final Map<Address, Tunnel> tunnels = new LinkedHashMap<>();
    private long openUntilNs = Long.MIN_VALUE;
    private long lookAgainAtNs = Long.MIN_VALUE;
    private long askedNs = Long.MIN_VALUE;

    /** The opener returns null while it has no way to that door. */
    TimeTunnels(Function<Address, @Nullable Tunnel> opener) {
        this.opener = opener;
    }

    /** The speaker asks this door, whichever way that goes. */
    void onDoor(Address door) {
        doors.remove(door);
        doors.add(door);
        if (doors.size() > MOST_DOORS) {
            doors.remove(doors.iterator().next());
        }
    }

    void ask(byte[] query, long nowNs) {
        if (nowNs >= lookAgainAtNs) {
            close();
            openUntilNs = nowNs + OPENING_NS;
            lookAgainAtNs = nowNs + LOOK_AGAIN_NS;
        }
        if (nowNs < openUntilNs) {
            doors.forEach(door -> tunnels.computeIfAbsent(door, opener));
        }
        askedNs = nowNs;
        tunnels.values().stream().filter(Tunnel::isOpen).forEach(tunnel -> tunnel.send(query));
    }

    void onAnswer(Address door, long nowNs) {
        Tunnel first = askedNs < openUntilNs ? null : tunnels.remove(door);
        if (first != null) {
            close();
            tunnels.put(door, first);
            lookAgainAtNs = nowNs + LOOK_AGAIN_NS;
        }
    }

    /** Another door may be the nearest now. */
    void onNewNetwork() {
        lookAgainAtNs = Long.MIN_VALUE;
    }

    void close() {
        tunnels.values().forEach(Tunnel::close);
        tunnels.clear();
    }
}
