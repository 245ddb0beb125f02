package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.registry.state.ConnectedSpeakers.Speaker;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.core.source.SpeakerCheckpoint;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/** The {@link Checkpoint} of each speaker who has connected to an open room. */
public final class Checkpoints {
    /** Beyond this many, those that have stood longest are forgotten, except floor holders'. */
    static final int MAX = 2 * ConnectedSpeakers.MAX;

    final OldBookmarks old;

    private final Catalog catalog;
    private final SequencedMap<Speaker, SpeakerCheckpoint> oldestFirst = new LinkedHashMap<>();
    private final NavigableSet<Speaker> byRoom =
            new TreeSet<>(Comparator.comparingLong(Speaker::room).thenComparing(Speaker::participant));

    Checkpoints(Catalog catalog) {
        this.catalog = catalog;
        old = new OldBookmarks(catalog);
    }

    public Checkpoint of(long room, String speaker) {
        SpeakerCheckpoint filed = oldestFirst.get(new Speaker(room, speaker));
        return (filed == null ? Checkpoint.NONE : filed.checkpoint()).and(old.of(room, speaker));
    }

    void file(SpeakerCheckpoint sent) {
        if (catalog.room(sent.room()) == null) {
            return;
        }
        put(new SpeakerCheckpoint(
                sent.room(), sent.speaker(), of(sent.room(), sent.speaker()).and(sent.checkpoint())));
        for (int looks = 0; looks < 2 && oldestFirst.size() > MAX; looks++) {
            Map.Entry<Speaker, SpeakerCheckpoint> oldest = oldestFirst.pollFirstEntry();
            Room room = catalog.room(oldest.getKey().room());
            if (room != null && room.floor().speaker().equals(oldest.getKey().participant())) {
                put(oldest.getValue());
            } else {
                byRoom.remove(oldest.getKey());
            }
        }
    }

    Room onEnded(Room room) {
        Set<Speaker> its = byRoom.subSet(new Speaker(room.id(), ""), new Speaker(room.id() + 1, ""));
        its.forEach(oldestFirst::remove);
        its.clear();
        old.onEnded(room);
        return room;
    }

    Table<?> table() {
        return new Table<SpeakerCheckpoint>(
                () -> List.copyOf(oldestFirst.values()), SpeakerCheckpoint::write, SpeakerCheckpoint::read, stored -> {
                    oldestFirst.clear();
                    byRoom.clear();
                    stored.forEach(this::put);
                });
    }

    private void put(SpeakerCheckpoint each) {
        Speaker speaker = new Speaker(each.room(), each.speaker());
        oldestFirst.putLast(speaker, each);
        byRoom.add(speaker);
    }
}
