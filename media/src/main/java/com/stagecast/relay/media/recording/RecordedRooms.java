package com.stagecast.relay.media.recording;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows the catalog for a broker or a bridge, and keeps one {@link Follower} for each recording until a little after its stop. */
public final class RecordedRooms<T extends RecordedRooms.Follower> {
    /** Longer than recorders wait for reports. */
    private static final long KEPT_NS = 4 * Timing.SECOND;

    private final Env env;
    private final Catalog catalog;
    private final Factory<T> factory;
    private final Long2ObjectMap<List<Followed<T>>> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private boolean hadCaughtUp;

    /** As of the last tick. A recording from before that appears only now if a restore has brought it back. */
    private long knownVersion;

    /** What one role keeps of a recording. */
    public interface Follower {
        /**
         * For any change of the room or of a slot, also after the stop. A room that has ended has a free floor.
         *
         * @param isNews whether the change has just been made, and none before it was skipped
         */
        void onRoom(Room room, boolean isNews);

        void onStop(boolean roomEnds);
    }

    /** Makes a follower. */
    public interface Factory<T> {
        /** With {@code seesStart}, this process was running before the recording was, so no earlier one had a part in it. */
        T follow(Room room, boolean seesStart);
    }

    private static final class Followed<T> {
        final long recording;
        final T follower;
        Room room;
        long stoppedNs = Long.MAX_VALUE;

        Followed(Room room, T follower) {
            recording = room.options().recording();
            this.follower = follower;
            this.room = room;
        }

        boolean isRunning() {
            return stoppedNs == Long.MAX_VALUE;
        }
    }

    public RecordedRooms(Env env, Mesh mesh, Factory<T> factory) {
        this.env = env;
        this.factory = factory;
        catalog = mesh.catalog();
        mesh.feed().watch(this::onChange);
    }

    /** Null unless the room is being recorded, or just was. It is that of the newest recording. */
    public @Nullable T newest(long room) {
        List<Followed<T>> all = byRoom.get(room);
        return all == null ? null : all.getLast().follower;
    }

    public @Nullable T find(long room, long recording) {
        for (Followed<T> each : byRoom.getOrDefault(room, List.of()).reversed()) {
            if (each.recording == recording) {
                return each.follower;
            }
        }
        return null;
    }

    public void forEach(long room, Consumer<T> action) {
        byRoom.getOrDefault(room, List.of()).forEach(each -> action.accept(each.follower));
    }

    /** For each roll call. It first forgets the recordings that are long over. */
    public void callRoll(Consumer<T> action) {
        byRoom.values().removeIf(all -> all.removeIf(each -> each.stoppedNs < env.nowNs() - KEPT_NS) && all.isEmpty());
        byRoom.values().forEach(all -> all.forEach(each -> action.accept(each.follower)));
    }

    public void onTick() {
        hadCaughtUp = catalog.hasCaughtUp();
        knownVersion = catalog.version();
    }

    /** Who may be forwarding the room in this lane, or empty. */
    public static String holderOf(Catalog catalog, Room room, Lane lane) {
        Slot slot = catalog.slot(room, lane);
        return slot == null ? "" : slot.lastHolder();
    }

    private void onChange(CatalogFeed.Change change) {
        if (change.entry() == null) {
            List.copyOf(byRoom.keySet()).forEach(room -> review(room, false));
            catalog.recordings().values().forEach(recording -> review(recording.room(), false));
        } else if (change.entry() instanceof Slot) {
            List.copyOf(byRoom.keySet()).forEach(room -> review(room, hadCaughtUp));
        } else if (change.entry() instanceof Room room) {
            review(room.id(), hadCaughtUp);
        } else if (change.before() != null) {
            review(change.before().id(), hadCaughtUp);
        }
    }

    private void review(long id, boolean isNews) {
        Room room = catalog.room(id);
        long running = room == null ? 0 : room.options().recording();
        boolean isFollowed = false;
        for (Followed<T> each : byRoom.getOrDefault(id, List.of())) {
            each.room = room == null ? each.room.with(Floor.FREE) : room;
            each.follower.onRoom(each.room, isNews);
            if (each.isRunning() && each.recording != running) {
                each.stoppedNs = env.nowNs();
                each.follower.onStop(room == null);
            }
            isFollowed |= each.isRunning();
        }
        if (room != null && running != 0 && !isFollowed) {
            byRoom.computeIfAbsent(id, _ -> new ArrayList<>(1))
                    .add(new Followed<>(room, factory.follow(room, hadCaughtUp && running >= knownVersion)));
        }
    }
}
