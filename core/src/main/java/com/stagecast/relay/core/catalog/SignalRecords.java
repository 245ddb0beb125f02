package com.stagecast.relay.core.catalog;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The part of a {@link Catalog} that says which reactions rooms have, and which hands the backend has lowered. */
public final class SignalRecords {
    private final NavigableMap<Long, ReactionNames> names = new TreeMap<>();
    private final NavigableMap<String, LoweredHands> lowered = new TreeMap<>();
    /** Those that name a participant. */
    private final NavigableSet<LoweredHands> singleByAge =
            new TreeSet<>(Comparator.comparingLong(LoweredHands::atMs).thenComparing(LoweredHands::key));

    private long weight;

    public List<String> reactions(long room) {
        ReactionNames own = names.get(room);
        return own == null ? ReactionNames.DEFAULT : own.names();
    }

    /** The participant's hand is down unless it was raised after this time, which may be 0. */
    public long loweredAtMs(long room, String participant) {
        return lowered.isEmpty() ? 0 : Math.max(atMs(room, LoweredHands.ALL), atMs(room, participant));
    }

    /** Those of one room, by participant. */
    public Collection<LoweredHands> lowered(long room) {
        return Collections.unmodifiableCollection(loweredIn(room));
    }

    /** Those that name a participant, oldest first. */
    public Collection<LoweredHands> loweredSingly() {
        return Collections.unmodifiableCollection(singleByAge);
    }

    long weight() {
        return weight;
    }

    void addAllTo(List<Entry> entries) {
        entries.addAll(names.values());
        entries.addAll(lowered.values());
    }

    void put(ReactionNames own) {
        weight += Weight.of(own) - Weight.of(names.put(own.room(), own));
    }

    /** The word about all hands takes the place of those that it covers. */
    void put(LoweredHands word) {
        remove(word.key());
        if (word.participant().equals(LoweredHands.ALL)) {
            removeIn(word.room(), word.atMs());
        } else {
            singleByAge.add(word);
        }
        lowered.put(word.key(), word);
        weight += Weight.of(word);
    }

    void remove(String key) {
        LoweredHands word = lowered.remove(key);
        if (word != null) {
            singleByAge.remove(word);
            weight -= Weight.of(word);
        }
    }

    void endRoom(long room) {
        weight -= Weight.of(names.remove(room));
        removeIn(room, Long.MAX_VALUE);
    }

    void clear() {
        names.clear();
        lowered.clear();
        singleByAge.clear();
        weight = 0;
    }

    private void removeIn(long room, long upToMs) {
        List.copyOf(loweredIn(room)).stream()
                .filter(word -> word.atMs() <= upToMs)
                .forEach(word -> remove(word.key()));
    }

    private Collection<LoweredHands> loweredIn(long room) {
        return lowered.subMap(RemovedParticipant.key(room, ""), room + "0").values(); // '0' follows '/'
    }

    private long atMs(long room, String participant) {
        LoweredHands word = lowered.get(RemovedParticipant.key(room, participant));
        return word == null ? 0 : word.atMs();
    }
}
