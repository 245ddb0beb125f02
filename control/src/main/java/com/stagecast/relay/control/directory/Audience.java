package com.stagecast.relay.control.directory;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The assignments of one room, by participant. */
final class Audience {
    final NavigableMap<String, Assignment> listed = new TreeMap<>();
    private final SequencedMap<String, Assignment> lapsed = new LinkedHashMap<>(); // oldest first

    @Nullable
    Assignment get(String participant) {
        Assignment assignment = listed.get(participant);
        return assignment != null ? assignment : lapsed.get(participant);
    }

    void put(String participant, Assignment assignment) {
        lapsed.remove(participant);
        if (assignment.holders().isEmpty()) {
            listed.remove(participant);
            lapsed.put(participant, assignment);
        } else {
            listed.put(participant, assignment);
        }
    }

    int size() {
        return listed.size() + lapsed.size();
    }

    /** Forgets the assignments that lapsed before a sweep, and says how many there were. */
    int forgetLapsedBefore(long sweep) {
        int before = lapsed.size();
        while (!lapsed.isEmpty() && lapsed.firstEntry().getValue().lapsedAtSweep() < sweep) {
            lapsed.pollFirstEntry();
        }
        return before - lapsed.size();
    }

    void write(Writer out) {
        out.varint(size());
        for (Map<String, Assignment> part : List.of(listed, lapsed)) {
            part.forEach((participant, assignment) -> out.text(participant)
                    .varint(assignment.generation())
                    .list(assignment.holders(), (to, holder) -> to.varint(holder.id()))
                    .varint(assignment.lapsedAtSweep()));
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
            audience.put(participant, new Assignment(generation, holders, in.varint()));
        }
        return audience;
    }
}
