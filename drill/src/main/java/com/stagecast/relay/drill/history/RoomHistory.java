package com.stagecast.relay.drill.history;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.drill.history.Call.Kind;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.scenario.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The calls on one room, whose name a drill never uses twice, and the check that they are linearizable.
 *
 * <p>A room is three registers: whether it exists, who holds its floor, and its cells. An answer must show, of each, a
 * write that had begun and was not yet overwritten, and no answer may go back on an earlier one. Grants are numbered
 * and a drill assigns cells one call at a time, so the order of writes is known and nothing need be searched.
 */
public final class RoomHistory {
    private final String name;
    private final List<Call> calls = new ArrayList<>();
    private final Map<Long, String> holderByGrant = new TreeMap<>();
    private final Tally tally;

    public RoomHistory(String name, Tally tally) {
        this.name = name;
        this.tally = tally;
    }

    /** Returns the number by which {@link #replace} knows the call. */
    public int add(Call call) {
        calls.add(call);
        return calls.size() - 1;
    }

    public void replace(int number, Call ended) {
        calls.set(number, ended);
        Room seen = ended.seen();
        if (seen != null && seen.floor().grant() != 0) {
            onHolder(seen.floor().grant(), seen.floor().speaker(), ended.endNs());
        }
    }

    /** Somebody was told, by the API or by a broker, who holds a grant. */
    public void onHolder(long grant, String speaker, long nowNs) {
        String known = holderByGrant.putIfAbsent(grant, speaker);
        if (known != null && !known.equals(speaker)) {
            String what = "grant %d of %s went to both \"%s\" and \"%s\"".formatted(grant, name, known, speaker);
            tally.count(Key.TWO_HOLDERS, nowNs, what);
        }
    }

    /** Counts each call that no order of the calls explains. */
    public void check() {
        tally.add(Tally.Sum.OPERATIONS_CHECKED, calls.size());
        for (Call call : calls) {
            if (call.isRejected()) {
                checkRejection(call);
            } else if (call.isDone() && call.kind() != Kind.END) {
                checkAnswer(call);
            }
        }
        if (count(call -> call.kind() == Kind.CREATE && call.isDone()) > 1) {
            tally.count(Key.LOST_ACKS, calls.getFirst().startNs(), name + " was created twice");
        }
        holderByGrant.values().stream().distinct().forEach(this::checkAppliedOnce);
    }

    private void checkAnswer(Call call) {
        Room seen = call.seen();
        boolean explained = seen == null
                ? mayBeAbsent(call)
                : shows(call, Set.of(Kind.CREATE, Kind.END), Call::kind, Kind.CREATE)
                        && shows(
                                call,
                                Set.of(Kind.CREATE, Kind.GRANT),
                                Call::speaker,
                                seen.floor().speaker())
                        && shows(call, Set.of(Kind.CREATE, Kind.ASSIGN), Call::cells, seen.cells());
        if (!explained) {
            fail(call, "gave " + (seen == null ? "no room" : seen) + ", which no write in force explains");
            return;
        }
        calls.stream()
                .filter(earlier -> earlier.endNs() < call.startNs() && goesBack(earlier, call))
                .findFirst()
                .ifPresent(earlier -> fail(call, "gave " + seen + " after " + earlier + " gave " + earlier.seen()));
    }

    private boolean goesBack(Call earlier, Call later) {
        Room before = earlier.seen();
        Room after = later.seen();
        if (before == null || after == null) {
            boolean ending = count(call -> call.kind() == Kind.END && call.startNs() <= later.endNs()) > 0;
            boolean created =
                    count(call -> call.kind() == Kind.CREATE && call.endNs() < earlier.startNs() && call.isDone()) > 0;
            return before != null ? !ending : after != null && created && earlier.isDone();
        }
        Floor was = before.floor();
        Floor is = after.floor();
        return after.id() != before.id()
                || is.grant() < was.grant()
                || (is.grant() == was.grant() && is.pending() && !was.pending())
                || lastAssigned(after, later) < firstAssigned(before);
    }

    private long firstAssigned(Room seen) {
        return assignments(seen).stream().mapToLong(Call::startNs).min().orElse(Long.MIN_VALUE);
    }

    private long lastAssigned(Room seen, Call by) {
        return assignments(seen).stream()
                .mapToLong(Call::startNs)
                .filter(startNs -> startNs <= by.endNs())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    private List<Call> assignments(Room seen) {
        return writes(Set.of(Kind.CREATE, Kind.ASSIGN)).stream()
                .filter(write -> write.cells().equals(seen.cells()))
                .toList();
    }

    private void checkRejection(Call call) {
        boolean explained = call.kind() == Kind.CREATE
                ? count(other -> other.kind() == Kind.CREATE && !other.isRejected() && other.startNs() <= call.endNs())
                        > 0
                : mayBeAbsent(call);
        if (!explained) {
            fail(call, "was refused with no cause in its history: " + call.answer());
        }
    }

    private void checkAppliedOnce(String speaker) {
        long grants = holderByGrant.values().stream().filter(speaker::equals).count();
        long asked = count(call -> call.kind() == Kind.GRANT && call.speaker().equals(speaker));
        if (!speaker.isEmpty() && grants > asked) {
            String what = "\"%s\" got %d grants of %s for %d requests".formatted(speaker, grants, name, asked);
            tally.count(Key.LOST_ACKS, calls.getLast().startNs(), what);
        }
    }

    private boolean mayBeAbsent(Call call) {
        return count(other -> other.kind() == Kind.CREATE && other.isDone() && other.endNs() < call.startNs()) == 0
                || count(other -> other.kind() == Kind.END && other.startNs() <= call.endNs()) > 0;
    }

    /** Whether some write of this value had begun by the call's end, and no other wholly followed it before the call. */
    private boolean shows(Call call, Set<Kind> kinds, Function<Call, Object> valueOf, Object value) {
        List<Call> writes = writes(kinds);
        long overwrittenBeforeNs = writes.stream()
                .filter(write -> write.endNs() < call.startNs() || write.equals(call))
                .mapToLong(Call::startNs)
                .max()
                .orElse(Long.MIN_VALUE);
        return writes.stream()
                .anyMatch(write -> Objects.equals(valueOf.apply(write), value)
                        && write.startNs() <= call.endNs()
                        && write.endNs() >= overwrittenBeforeNs);
    }

    private List<Call> writes(Set<Kind> kinds) {
        return calls.stream()
                .filter(call -> kinds.contains(call.kind()) && !call.isRejected())
                .toList();
    }

    private long count(Predicate<Call> which) {
        return calls.stream().filter(which).count();
    }

    private void fail(Call call, String how) {
        tally.count(Key.LOST_ACKS, call.endNs(), "in " + name + ", " + call + " " + how);
    }
}
