package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A broker's {@link Microphone}s, by room and speaker. It hands each the checkpoints that come for it. */
final class Microphones {
    /** Those of speakers who have left are kept, for their checkpoints are needed while the registry is down. */
    private static final int MAX_UNUSED = 10_000;

    private final Env env;
    private final Catalog catalog;
    private final Filing filing;
    private final CellCopies cells;
    private final Long2ObjectMap<Map<String, Microphone>> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private final SequencedMap<Speaker, Microphone> unused = new LinkedHashMap<>();

    /** By room. These are kept however long they stay away, for they return under the same grant. No timer visits them. */
    private final Long2ObjectMap<Microphone> absentHolders = new Long2ObjectLinkedOpenHashMap<>();

    private record Speaker(long room, String name) {}

    Microphones(Env env, Mesh mesh, Filing filing, CellCopies cells) {
        this.env = env;
        this.catalog = mesh.catalog();
        this.filing = filing;
        this.cells = cells;
        mesh.feed().watch(change -> {
            if (change.before() != null) {
                reviewHolder(change.before().id());
            } else if (change.entry() == null) {
                List.copyOf(absentHolders.keySet()).forEach(this::reviewHolder);
            }
            if (change.entry() instanceof Room room) {
                in(room.id()).forEach(each -> each.checkTenure(env.nowNs()));
                expectHolder(room);
            } else if (change.entry() == null || change.entry() instanceof Slot) {
                forEach(each -> each.checkTenure(env.nowNs()));
            }
        });
    }

    /** Calls back with each microphone whose sources may have to hear of a checkpoint that has come. */
    void onCheckpoint(Consumer<Microphone> watcher) {
        filing.onAnswers(answer -> {
            Microphone microphone = find(answer.room(), answer.speaker());
            if (microphone != null && microphone.onFiled(answer.checkpoint(), env.nowNs())) {
                watcher.accept(microphone);
            }
        });
        cells.bookmarks.watch(id -> {
            Room room = catalog.room(id);
            Microphone holder = room == null ? null : find(id, room.floor().speaker());
            if (holder != null && recall(holder)) {
                watcher.accept(holder);
            }
        });
    }

    /** Makes it if there is none. */
    Microphone of(long room, String speaker) {
        Microphone microphone = byRoom.computeIfAbsent(room, _ -> new LinkedHashMap<>())
                .computeIfAbsent(speaker, _ -> takeIntoUse(room, speaker));
        recall(microphone);
        return microphone;
    }

    @Nullable
    Microphone find(long room, String speaker) {
        Microphone inUse = byRoom.getOrDefault(room, Map.of()).get(speaker);
        Microphone kept = inUse != null ? inUse : absentHolder(room, speaker);
        return kept != null ? kept : unused.get(new Speaker(room, speaker));
    }

    /** Those in use, here and in {@link #forEach}. */
    Collection<Microphone> in(long room) {
        return byRoom.getOrDefault(room, Map.of()).values();
    }

    LongSet rooms() {
        return byRoom.keySet();
    }

    void forEach(Consumer<Microphone> action) {
        byRoom.values().forEach(room -> room.values().forEach(action));
    }

    void forgetUnused() {
        forEach(each -> {
            if (isUnused(each) && each.hasConnected && holds(each)) {
                absentHolders.put(each.room, each);
            } else if (isUnused(each)) {
                unused.put(new Speaker(each.room, each.speaker), each);
            }
        });
        byRoom.values().removeIf(room -> room.values().removeIf(this::isUnused) && room.isEmpty());
        while (unused.size() > MAX_UNUSED) {
            filing.forget(unused.pollFirstEntry().getValue().numbering);
        }
    }

    /** Reads the checkpoint of a holder who has yet to connect, so that the room need not wait for that too. */
    private void expectHolder(Room room) {
        if (!room.floor().speaker().isEmpty() && filing.tenure(room.id()) != Filing.NO_TENURE) {
            of(room.id(), room.floor().speaker()).expect(env.nowNs());
        }
    }

    private boolean recall(Microphone microphone) {
        Room room = catalog.room(microphone.room);
        return room != null
                && room.floor().speaker().equals(microphone.speaker)
                && microphone.onCellsCopy(cells.of(room), env.nowNs());
    }

    private Microphone takeIntoUse(long room, String speaker) {
        if (absentHolder(room, speaker) != null) {
            return absentHolders.remove(room);
        }
        return Objects.requireNonNullElseGet(
                unused.remove(new Speaker(room, speaker)),
                () -> new Microphone(room, speaker, new Numbering(room, speaker, filing, cells)));
    }

    private @Nullable Microphone absentHolder(long room, String speaker) {
        Microphone holder = absentHolders.get(room);
        if (holder == null || !holder.speaker.equals(speaker)) {
            return null;
        }
        holder.checkTenure(env.nowNs()); // the slot may have moved since it was last looked at
        return holder;
    }

    private void reviewHolder(long room) {
        Microphone last = absentHolders.get(room);
        if (last != null && !holds(last)) {
            unused.put(new Speaker(room, last.speaker), absentHolders.remove(room));
        }
    }

    private boolean holds(Microphone microphone) {
        Room room = catalog.room(microphone.room);
        return room != null && room.floor().speaker().equals(microphone.speaker);
    }

    private boolean isUnused(Microphone microphone) {
        return microphone.connections.isEmpty() && microphone.callsMissed == CensusTaker.FORGOTTEN_AFTER_CALLS;
    }
}
