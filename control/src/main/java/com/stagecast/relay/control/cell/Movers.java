package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.counts.ShareMessage;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out, through the registry, which of those who rejoin a full room have a seat in a cell that is being left. A receipt does not
 * show that, since it outlasts its seat.
 */
final class Movers {
    private static final long ASK_EVERY_NS = 20 * Timing.MS;
    private static final int MOST_PARTS = 10;
    /** Only a yes is answered. It takes two round trips between regions. */
    private static final long ANSWERED_WITHIN_NS = 700 * Timing.MS;

    private static final long ASK_AGAIN_AFTER_NS = Timing.SECOND;
    /** As long as a join waits for the directory. */
    private static final long BELIEVED_FOR_NS = 3 * Timing.SECOND;

    private final Env env;
    private final Mesh mesh;
    private final Map<Seat, Long> askedNs = new HashMap<>();
    private final Map<Seat, Long> confirmedNs = new HashMap<>();
    private final List<Seat> unsent = new ArrayList<>();
    private long sendAtNs;

    Movers(Env env, Mesh mesh) {
        this.env = env;
        this.mesh = mesh;
    }

    /** Asks, if it is not known to be one. */
    boolean contains(Seat seat) {
        boolean isKnown = confirmedNs.containsKey(seat);
        if (!isKnown && askedNs.putIfAbsent(seat, env.nowNs()) == null) {
            unsent.add(seat);
        }
        return isKnown;
    }

    boolean awaitsAnswer(Seat seat) {
        Long sinceNs = askedNs.get(seat);
        return sinceNs != null && env.nowNs() - sinceNs < ANSWERED_WITHIN_NS;
    }

    void onConfirmed(List<Seat> seats) {
        for (Seat seat : seats) {
            if (askedNs.remove(seat) != null) {
                confirmedNs.put(seat, env.nowNs());
            }
        }
    }

    void onRound() {
        askedNs.values().removeIf(atNs -> env.nowNs() - atNs >= ASK_AGAIN_AFTER_NS);
        confirmedNs.values().removeIf(atNs -> env.nowNs() - atNs >= BELIEVED_FOR_NS);
    }

    /** Returns when to call again. Those who are left out come up again with their next try. */
    long onTick() {
        if (!unsent.isEmpty() && env.nowNs() >= sendAtNs) {
            sendAtNs = env.nowNs() + ASK_EVERY_NS;
            DirectoryMessage.inParts(unsent, seat -> seat).stream()
                    .limit(MOST_PARTS)
                    .forEach(part -> {
                        Writer out = new ShareMessage.WhoSits(0, part).write();
                        mesh.links(Role.REGISTRY).forEach(member -> member.send(out));
                    });
            unsent.clear();
        }
        return unsent.isEmpty() ? Long.MAX_VALUE : sendAtNs;
    }
}
