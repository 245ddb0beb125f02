package com.stagecast.relay.mixer;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.media.broker.MixDemand;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps a mixer running for each stage that needs one, and whose room this node's broker carries. A room's two brokers are on
 * different machines and are replaced when they fail, so the same holds for its mixers. It lives on the broker's thread, and
 * they never do.
 */
public final class Mixers {
    private static final int DOORS = 3;

    /** A mix outlasts its last listener by this much, so one who changes servers or reloads a page finds it running. */
    private static final long LINGER_NS = 10 * Timing.SECOND;

    /** The registry limits the reserved kinds, but rooms also become main ones by growing. This bounds what a faulty cell can do. */
    private static final int MOST_RESERVED = 32;

    private final NodeContext context;
    private final Mesh mesh;
    private final Catalog catalog;
    private final MixDemand demand;
    private final Host host;
    private final Map<Long, Mixed> mixed = new LinkedHashMap<>();

    /** Those that need a mix and wait for a place, the longest first. */
    private final Set<Long> refused = new LinkedHashSet<>();

    private final Batches reports = new Batches(Topic.UNMIXED);

    /** Lends processes, threads and sockets. */
    public interface Host {
        /** From now on keeps a {@link Mixer} running for each of these, and closes those of any others. It does not wait. */
        void mix(List<Job> jobs);

        /** Whether some mixer is only waiting for its first process to start. */
        default boolean isStarting() {
            return false;
        }
    }

    private record Mixed(Job job, int slot, MixKind kind, long neededNs) {}

    private Mixers(NodeContext context, Broker broker, Host host) {
        this.context = context;
        mesh = broker.mesh();
        catalog = mesh.catalog();
        demand = broker.mixDemand();
        this.host = host;
    }

    /** Call it before the broker's first tick. */
    public static void follow(NodeContext context, Broker broker, Host host) {
        Mixers mixers = new Mixers(context, broker, host);
        broker.mesh().feed().watch(mixers::onChange);
        broker.mixDemand().watch(id -> mixers.review(id, true), mixers::onRollCall);
    }

    private void onChange(CatalogFeed.Change change) {
        if (change.entry() == null || change.entry() instanceof Slot) {
            List.copyOf(mixed.keySet()).forEach(id -> review(id, false));
            catalog.rooms()
                    .staged()
                    .filter(this::carries)
                    .sorted(Comparator.comparing(room -> !hasMixer(room))) // those who hear a mix now keep it
                    .forEach(room -> review(room.id(), true));
        }
        if (change.entry() instanceof Room room && !room.stage().isEmpty()) {
            review(room.id(), false);
        }
        if (change.before() != null && !change.before().stage().isEmpty()) {
            review(change.before().id(), false);
        }
    }

    private void onRollCall() {
        List.copyOf(mixed.keySet()).forEach(id -> review(id, false));
        List.copyOf(refused).forEach(id -> review(id, false));
        List<Long> failing = mixed.keySet().stream()
                .filter(id -> !host.isStarting() && !hasMixer(Objects.requireNonNull(catalog.room(id))))
                .toList();
        for (Link member : mesh.links(Role.REGISTRY)) {
            refused.forEach(id -> reports.add(member, out -> out.varint(id).bool(true)));
            failing.forEach(id -> reports.add(member, out -> out.varint(id).bool(false)));
        }
        reports.flush();
    }

    /**
     * @param followsOtherLane whether the other lane's mixer is reason enough to start. A successor learns of listeners only
     *     after its barrier. That must not keep a mixer running, or the two would never stop
     */
    private void review(long id, boolean followsOtherLane) {
        Room room = catalog.room(id);
        Mixed before = mixed.get(id);
        boolean isOurs = room != null && !room.stage().isEmpty() && carries(room);
        boolean isNeeded = room != null
                && isOurs
                && (demand.needsMix(room) || (before == null && followsOtherLane && hasMixer(room)));
        long nowNs = context.env().nowNs();
        Mixed now = null;
        if (room != null && isNeeded && before == null && hasPlaceFor(room)) {
            now = new Mixed(newJob(room), slotOf(room), MixKind.of(room), nowNs);
        } else if (room != null && isOurs && before != null && (isNeeded || nowNs - before.neededNs < LINGER_NS)) {
            now = new Mixed(
                    before.job.with(room.isMain(), isDeposed(room)),
                    slotOf(room),
                    MixKind.of(room),
                    isNeeded ? nowNs : before.neededNs);
        }
        if (isNeeded && now == null) {
            refused.add(id);
        } else {
            refused.remove(id);
        }
        if (now == null) {
            mixed.remove(id);
        } else {
            mixed.put(id, now);
        }
        if (!Objects.equals(before == null ? null : before.job, now == null ? null : now.job)) {
            host.mix(mixed.values().stream().map(Mixed::job).toList());
            context.env().counters().get("stages").set(mixed.size());
        }
    }

    private boolean hasMixer(Room room) {
        return demand.hasMixer(room, context.env().nowNs());
    }

    private boolean hasPlaceFor(Room room) {
        MixKind kind = MixKind.of(room);
        long taken = mixed.values().stream()
                .filter(each -> each.kind == kind && each.slot == slotOf(room))
                .count();
        return taken < (kind == MixKind.ON_DEMAND ? MixKind.MOST_ON_DEMAND_PER_SLOT : MOST_RESERVED);
    }

    /** During a barrier both the deposed broker and its successor mix, so one is ready if the other lane fails meanwhile. */
    private boolean carries(Room room) {
        Slot slot = catalog.slot(room, context.self().lane());
        return slot != null
                && List.of(slot.broker(), slot.deposed())
                        .contains(context.self().name());
    }

    private boolean isDeposed(Room room) {
        Slot slot = catalog.slot(room, context.self().lane());
        return slot == null || !slot.broker().equals(context.self().name());
    }

    private int slotOf(Room room) {
        return room.slot(context.self().lane());
    }

    private Job newJob(Room room) {
        Node self = Objects.requireNonNullElse(catalog.node(context.self().name()), context.self());
        return new Job(
                room.id(),
                room.name(),
                room.isMain(),
                isDeposed(room),
                self.name(),
                self.lane(),
                self.addressOf(Role.BROKER),
                doorsNear(self));
    }

    private List<Address> doorsNear(Node self) {
        List<Address> doors = catalog.nodes(Role.VOICE).stream()
                .sorted(Comparator.comparing(node -> !node.region().equals(self.region())))
                .limit(DOORS)
                .map(node -> node.addressOf(Role.VOICE))
                .toList();
        return doors.isEmpty() ? List.of(self.addressOf(Role.VOICE)) : doors;
    }
}
