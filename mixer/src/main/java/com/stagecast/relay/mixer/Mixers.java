package com.stagecast.relay.mixer;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a mixer running for each stage whose room this node's broker carries. A room's two brokers are on different
 * machines and are replaced when they fail, so the same holds for its mixers. It lives on the broker's thread, and they never do.
 */
public final class Mixers {
    private static final int DOORS = 3;

    private final NodeContext context;
    private final Catalog catalog;
    private final Host host;
    private final Set<Long> staged = new TreeSet<>();
    private final Map<Long, Job> jobs = new LinkedHashMap<>();

    /** Lends processes, threads and sockets. */
    public interface Host {
        /** From now on keeps a {@link Mixer} running for each of these, and closes those of any others. It does not wait. */
        void mix(List<Job> jobs);
    }

    private Mixers(NodeContext context, Catalog catalog, Host host) {
        this.context = context;
        this.catalog = catalog;
        this.host = host;
    }

    /** Call it before the broker's first tick. */
    public static void follow(NodeContext broker, Mesh mesh, Host host) {
        mesh.feed().watch(new Mixers(broker, mesh.catalog(), host)::onChange);
    }

    private void onChange(CatalogFeed.Change change) {
        if (change.entry() == null) {
            catalog.rooms().staged().forEach(room -> staged.add(room.id()));
        }
        if (change.entry() == null || change.entry() instanceof Slot) {
            List.copyOf(staged).forEach(this::review);
        }
        if (change.entry() instanceof Room room && !room.stage().isEmpty()) {
            staged.add(room.id());
            review(room.id());
        }
        if (change.before() != null && !change.before().stage().isEmpty()) {
            review(change.before().id());
        }
    }

    private void review(long id) {
        Room room = catalog.room(id);
        if (room == null || room.stage().isEmpty()) {
            staged.remove(id);
        }
        Job before = jobs.get(id);
        Job job = room == null || !staged.contains(id) || !carries(room)
                ? null
                : before == null ? newJob(room) : before.withMain(room.isMain());
        if (!Objects.equals(jobs.compute(id, (_, _) -> job), before)) {
            host.mix(List.copyOf(jobs.values()));
        }
        context.env().counters().get("stages").set(jobs.size());
    }

    /** A successor starts its mixer during the barrier, so that it is ready if the other lane fails meanwhile. */
    private boolean carries(Room room) {
        Slot slot = catalog.slot(room.slot(context.self().lane()));
        return slot != null && slot.broker().equals(context.self().name());
    }

    private Job newJob(Room room) {
        Node self = Objects.requireNonNullElse(catalog.node(context.self().name()), context.self());
        return new Job(
                room.id(),
                room.name(),
                room.isMain(),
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
