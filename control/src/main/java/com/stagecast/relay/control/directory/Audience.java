package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.catalog.Weight;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The assignments of one room, by participant. */
final class Audience {
    private static final Comparator<Map.Entry<String, Assignment>> ORDER_ON_DISK =
            Map.Entry.<String, Assignment>comparingByValue(Comparator.comparingLong(Assignment::lapsedAtSweep))
                    .thenComparing(Map.Entry.comparingByKey());

    private final Map<String, Assignment> assignments = new HashMap<>();

    /** Only for paging. It is the costly part, and a listener who rejoins while still listed does not touch it. */
    private final NavigableSet<String> listed = new TreeSet<>();

    private final SequencedMap<String, Assignment> lapsed = new LinkedHashMap<>(); // oldest first
    private final Map<String, Assignment> shared = new HashMap<>();

    private long weight;

    @Nullable
    Assignment get(String participant) {
        return assignments.get(participant);
    }

    void put(String participant, Assignment assignment) {
        Assignment before = assignments.put(participant, assignment);
        weight += before == null ? Weight.ofAssignment(participant) : 0;
        if (assignment.claimCount() > 1) {
            shared.put(participant, assignment);
        } else if (before != null && before.claimCount() > 1) {
            shared.remove(participant);
        }
        if (!assignment.isListed()) {
            listed.remove(participant);
            lapsed.put(participant, assignment);
        } else if (before == null || !before.isListed()) {
            lapsed.remove(participant);
            listed.add(participant);
        }
    }

    /** Those with several claims. */
    Map<String, Assignment> shared() {
        return shared;
    }

    int size() {
        return assignments.size();
    }

    long weight() {
        return weight;
    }

    int listedCount() {
        return listed.size();
    }

    /** Listed participants in order, starting after a name. */
    SequencedMap<String, Assignment> page(String after, int limit) {
        SequencedMap<String, Assignment> page = new LinkedHashMap<>();
        for (String next = listed.higher(after); next != null && page.size() < limit; next = listed.higher(next)) {
            page.put(next, assignments.get(next));
        }
        return page;
    }

    /** In order, so that every member makes the same events of them. */
    SequencedMap<String, Assignment> heldBy(Predicate<Tenure> holder) {
        SequencedMap<String, Assignment> found = new TreeMap<>();
        assignments.forEach((participant, assignment) -> {
            if (assignment.isClaimedBy(holder)) {
                found.put(participant, assignment);
            }
        });
        return found;
    }

    /** Forgets the assignments that lapsed before a sweep, and says how many there were. */
    int forgetLapsedBefore(long sweep, BiConsumer<String, Assignment> onForgotten) {
        int before = lapsed.size();
        while (!lapsed.isEmpty() && lapsed.firstEntry().getValue().lapsedAtSweep() < sweep) {
            String participant = lapsed.pollFirstEntry().getKey();
            onForgotten.accept(participant, Objects.requireNonNull(assignments.remove(participant)));
            weight -= Weight.ofAssignment(participant);
        }
        return before - lapsed.size();
    }

    /** Takes every claim off its holder's count. */
    void end() {
        assignments.values().forEach(each -> each.count(-1));
    }

    /** A copy that another thread may sort and write out, which takes many times longer than making it. */
    Copy copy() {
        List<Map.Entry<String, Assignment>> copy = new ArrayList<>(size());
        assignments.forEach((participant, assignment) -> copy.add(Map.entry(participant, assignment)));
        return new Copy(copy);
    }

    /** A snapshot has every room's assignments, and then every room's contests. */
    record Copy(List<Map.Entry<String, Assignment>> entries) {
        void write(Writer out) {
            out.list(
                    entries.stream().sorted(ORDER_ON_DISK).toList(),
                    (to, each) -> to.text(each.getKey())
                            .varint(each.getValue().settled())
                            .list(each.getValue().holders(), (ids, holder) -> ids.varint(holder.id()))
                            .varint(each.getValue().lapsedAtSweep()));
        }

        boolean hasContests() {
            return contested().findAny().isPresent();
        }

        void writeContests(Writer out) {
            out.list(
                    contested().sorted(ORDER_ON_DISK).toList(),
                    (to, each) -> each.getValue().contest().write(to.text(each.getKey())));
        }

        private Stream<Map.Entry<String, Assignment>> contested() {
            return entries.stream().filter(each -> !each.getValue().contest().equals(Assignment.Contest.NONE));
        }
    }

    void readContests(Reader in, Map<Long, Tenure> tenures) {
        for (int left = in.count(); left > 0; left--) {
            String participant = in.text();
            Assignment.Contest contest = Assignment.Contest.read(in, tenures);
            contest.bids().forEach(bid -> bid.tenure().claims++);
            put(participant, Objects.requireNonNull(get(participant)).with(contest));
        }
    }

    static Audience read(Reader in, Map<Long, Tenure> tenures) {
        Audience audience = new Audience();
        for (int left = in.count(); left > 0; left--) {
            String participant = in.text();
            long generation = in.varint();
            List<Tenure> holders = in.list(each -> tenures.get(each.varint()));
            holders.forEach(holder -> holder.claims++);
            holders = holders.size() == 1 ? holders.getFirst().alone : holders;
            audience.put(participant, new Assignment(generation, holders, in.varint(), Assignment.Contest.NONE));
        }
        return audience;
    }
}
