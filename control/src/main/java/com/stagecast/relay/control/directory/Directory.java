package com.stagecast.relay.control.directory;

import com.stagecast.relay.control.uplink.PresenceLog;
import com.stagecast.relay.core.catalog.Weight;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A cell's record of its listeners: for each seat the generations committed, and the live voice servers that claim
 * them. A seat is listed while it has a claim. Its assignment is kept for six sweeps more, or until its room ends.
 *
 * <p>A join may be committed long after it was refused or given up. So it is only a bid, beside whatever session the
 * participant has, until its server says that the client has taken it up.
 */
public final class Directory implements ReplicatedState {
    public static final long SWEEP_NS = 10 * Timing.SECOND;

    /** The version of the log's entries and of snapshots. */
    static final int FORMAT = 1;

    /** A cell's 320,000 seats, with each taken three times over within a minute. */
    private static final int MAX_ASSIGNMENTS = 1_000_000;

    private static final int SWEEPS_KEPT = 6;

    /** A settled generation that ends no session. */
    private static final long NONE_SETTLED = 1;

    private final Watcher watcher;
    private final int maxAssignments;
    private final NavigableMap<String, Tenure> tenures = new TreeMap<>();
    private final NavigableMap<Long, Audience> rooms = new TreeMap<>();
    private Forgotten forgotten = new Forgotten();
    private long lastTenure;
    private long lastEvent;
    private long era;
    private long forgottenMark;
    private long sweeps;
    private int assignments;
    private int listed;
    private long weight;

    /** Hears of changes as they are applied, on every member. */
    public interface Watcher {
        void onPresence(long sequence, PresenceLog.Event event);

        void onReplaced(Tenure loser, Seat.At winner);

        default void onContested(Tenure claimant, Seat.At bid) {}

        /** A snapshot has taken the place of the events before this one. */
        default void onRestored(long nextSequence) {}
    }

    public Directory(Watcher watcher) {
        this(watcher, MAX_ASSIGNMENTS);
    }

    Directory(Watcher watcher, int maxAssignments) {
        this.watcher = watcher;
        this.maxAssignments = maxAssignments;
    }

    public @Nullable Tenure tenure(String server) {
        return tenures.get(server);
    }

    public Collection<Tenure> tenures() {
        return Collections.unmodifiableCollection(tenures.values());
    }

    public Set<Long> rooms() {
        return Collections.unmodifiableSet(rooms.keySet());
    }

    /** A room's listed participants in order, starting after a name. */
    public Map<String, Assignment> page(long room, String after, int limit) {
        Audience audience = rooms.get(room);
        return audience == null ? Map.of() : audience.page(after, limit);
    }

    /** The listed seats of every room in {@link Seat#ORDER}, starting after one. */
    public List<Seat.At> listedAfter(Seat after, int limit) {
        List<Seat.At> seats = new ArrayList<>();
        for (Long room = rooms.ceilingKey(after.room());
                room != null && seats.size() < limit;
                room = rooms.higherKey(room)) {
            long id = room;
            page(id, id == after.room() ? after.participant() : "", limit - seats.size())
                    .forEach((name, assignment) -> seats.add(new Seat(id, name).at(assignment.generation())));
        }
        return seats;
    }

    public int listedCount(long room) {
        Audience audience = rooms.get(room);
        return audience == null ? 0 : audience.listedCount();
    }

    public int listedCount() {
        return listed;
    }

    public int assignmentCount() {
        return assignments;
    }

    /** The {@link Weight} of its assignments. */
    public long weight() {
        return weight;
    }

    public @Nullable Assignment assignment(long room, String participant) {
        Audience audience = rooms.get(room);
        return audience == null ? null : audience.get(participant);
    }

    /** For each seat that several servers hold, all of them but the last to claim it. */
    public void forEachFormerHolder(BiConsumer<Tenure, Seat.At> action) {
        rooms.forEach((room, audience) -> audience.shared().forEach((participant, assignment) -> {
            List<Tenure> holders = assignment.holders();
            Seat.At seat = new Seat(room, participant).at(assignment.settled());
            holders.subList(0, Math.max(0, holders.size() - 1)).forEach(holder -> action.accept(holder, seat));
        }));
    }

    /** How many listeners each server has. One whom several claim counts only where it is listed. */
    public Map<String, Integer> listenersByServer() {
        Map<String, Integer> counts = new TreeMap<>();
        tenures.forEach((server, tenure) -> counts.put(server, tenure.claims));
        rooms.values()
                .forEach(audience -> audience.shared().values().forEach(assignment -> {
                    for (int i = 0; i < assignment.claimCount(); i++) {
                        counts.merge(assignment.claimant(i).server(), -1, Integer::sum);
                    }
                    counts.merge(assignment.server(), 1, Integer::sum);
                }));
        return counts;
    }

    /** Tells this history of the directory from others, whose events had the same numbers. 0 until it is named. */
    public long era() {
        return era;
    }

    /** The highest {@linkplain Assignment#mark mark} of an assignment that has been forgotten in this era. */
    public long forgottenMark() {
        return forgottenMark;
    }

    /**
     * What became of a stake that has been applied, as {@link DirectoryMessage.Committed} states it. It follows from
     * the state, so a repeated batch needs no stored answer.
     */
    public long verdict(Seat.Stake asked) {
        Assignment standing = asked.highest() == 0 ? null : assignment(asked.seat());
        return standing == null || standing.latest() < asked.highest()
                ? DirectoryMessage.Committed.FULL
                : standing.settled();
    }

    @Override
    public byte[] apply(byte[] entry) {
        Reader in = new Reader(entry);
        checkFormat(in);
        while (in.remaining() > 0) {
            switch (Command.read(in)) {
                case Command.Open open -> open(open);
                case Command.Stakes stakes -> apply(stakes, maxAssignments);
                case Command.WhileFull(Command.Stakes stakes) -> apply(stakes, 0);
                case Command.Batch batch -> apply(batch.asStakes(), maxAssignments);
                case Command.NameEra(long name) -> era = era == 0 ? name : era;
                case Command.Mark(List<Seat.At> marks) -> marks.forEach(this::mark);
                case Command.Expire(List<Long> ids) -> end(tenure -> ids.contains(tenure.id()));
                case Command.EndRooms(List<Long> ended) -> ended.forEach(this::endRoom);
                case Command.Sweep() -> sweep(forgotten::add);
                case Command.BareSweep() -> sweep(_ -> {});
                case Command.Read() -> {}
            }
        }
        return new byte[0];
    }

    /** Batches may be lost, so every server must claim its seats afresh, under a number that was never used. */
    @Override
    public void onRecovered(long wallMs) {
        end(_ -> true);
        lastTenure = Math.max(lastTenure, wallMs);
        era = 0;
        forgottenMark = 0;
    }

    @Override
    public Snapshot snapshot() {
        Writer out =
                new Writer().u8(FORMAT).varint(lastTenure).varint(lastEvent).varint(sweeps);
        out.list(tenures.values(), (to, tenure) -> tenure.write(to));
        long name = era;
        long mark = forgottenMark;
        Forgotten seats = forgotten.copy();
        Map<Long, Audience.Copy> audiences = new TreeMap<>();
        rooms.forEach((room, audience) -> audiences.put(room, audience.copy()));
        return stream -> {
            Writer whole = new Writer().raw(out.toBytes());
            whole.list(audiences.entrySet(), (to, room) -> room.getValue().write(to.varint(room.getKey())));
            if (name != 0 || !seats.isEmpty() || audiences.values().stream().anyMatch(Audience.Copy::hasContests)) {
                whole.varint(name);
                audiences.values().forEach(audience -> audience.writeContests(whole));
            }
            if (mark != 0 || !seats.isEmpty()) {
                whole.varint(mark);
            }
            if (!seats.isEmpty()) {
                seats.write(whole);
            }
            stream.write(whole.array(), 0, whole.length());
        };
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        Reader in = new Reader(stream.readAllBytes());
        tenures.clear();
        rooms.clear();
        try {
            checkFormat(in);
            lastTenure = in.varint();
            lastEvent = in.varint();
            sweeps = in.varint();
            Map<Long, Tenure> byId = new HashMap<>();
            for (Tenure tenure : in.list(Tenure::read)) {
                tenures.put(tenure.server(), tenure);
                byId.put(tenure.id(), tenure);
            }
            for (int left = in.count(); left > 0; left--) {
                rooms.put(in.varint(), Audience.read(in, byId));
            }
            era = 0;
            if (in.remaining() > 0) {
                era = in.varint();
                rooms.values().forEach(audience -> audience.readContests(in, byId));
            }
            forgottenMark = in.remaining() > 0 ? in.varint() : 0;
            forgotten = in.remaining() > 0 ? Forgotten.read(in) : new Forgotten();
        } catch (MalformedException e) {
            throw new IOException("cannot read the directory's snapshot: " + e.getMessage(), e);
        }
        assignments = rooms.values().stream().mapToInt(Audience::size).sum();
        listed = rooms.values().stream().mapToInt(Audience::listedCount).sum();
        weigh();
        watcher.onRestored(lastEvent + 1);
    }

    private static void checkFormat(Reader in) {
        int format = in.u8();
        if (format != FORMAT) {
            throw new MalformedException("it is in format " + format + ", and this build reads " + FORMAT);
        }
    }

    private void open(Command.Open open) {
        Tenure last = tenures.get(open.server());
        if (last == null || last.nonce() != open.nonce()) {
            end(tenure -> tenure == last);
            tenures.put(open.server(), new Tenure(open.server(), ++lastTenure, open.nonce()));
        }
    }

    private @Nullable Assignment assignment(Seat seat) {
        return assignment(seat.room(), seat.participant());
    }

    private void apply(Command.Stakes batch, int mostAssignments) {
        Tenure tenure = tenures.get(batch.server());
        if (tenure != null && tenure.id() == batch.tenure() && batch.number() == tenure.lastBatch + 1) {
            tenure.lastBatch++;
            batch.seats().forEach(asked -> stake(tenure, asked, mostAssignments));
        }
    }

    private void stake(Tenure tenure, Seat.Stake asked, int mostAssignments) {
        Seat seat = asked.seat();
        tenure.replaced.remove(seat);
        Assignment before = assignment(seat);
        if (before != null && asked.highest() == 0 && !before.isClaimedBy(each -> each == tenure)) {
            return; // It gives up a seat that was taken from it.
        }
        if (before != null) {
            Assignment after = before.staked(tenure, asked);
            tellRivals(tenure, asked, before, after);
            store(seat, before, after);
        } else if (asked.highest() > 0 && assignments < mostAssignments) {
            assignments++;
            weight += Weight.ofAssignment(seat.participant());
            // A join with no session to spare, not even one that a ticket could bring back, is settled at once,
            // which saves it a second commit.
            boolean isFirstJoin = asked.held() == 0 && !forgotten.mayHave(seat);
            Seat.Stake first = isFirstJoin ? new Seat.Stake(seat, asked.bid(), 0) : asked;
            // A ticket may bring back a generation that is below a departure which has been forgotten.
            Assignment none =
                    Assignment.unclaimed(Math.max(NONE_SETTLED, first.held())).marked(forgottenMark);
            store(seat, none, none.staked(tenure, first));
        }
    }

    private void tellRivals(Tenure tenure, Seat.Stake asked, Assignment before, Assignment after) {
        Seat seat = asked.seat();
        before.forEachClaimantBelow(after.settled(), loser -> {
            if (loser != tenure) {
                loser.replaced.put(seat, after.settled());
                watcher.onReplaced(loser, seat.at(after.settled()));
            }
        });
        if (asked.bid() > before.latest()) {
            after.forEachClaimantBelow(asked.bid(), each -> watcher.onContested(each, seat.at(asked.bid())));
        }
    }

    private void mark(Seat.At mark) {
        Assignment before = assignment(mark.seat());
        if (before != null) {
            store(mark.seat(), before, before.marked(mark.generation()));
        }
    }

    /** It is news to the application if a listener came, came anew, or went. */
    private void store(Seat seat, Assignment before, Assignment after) {
        before.count(-1);
        after.count(1);
        int change = Boolean.compare(after.isListed(), before.isListed());
        listed += change;
        rooms.computeIfAbsent(seat.room(), _ -> new Audience())
                .put(seat.participant(), change < 0 ? after.lapsedAt(sweeps) : after);
        if (change != 0 || (after.isListed() && after.mark() > before.mark())) {
            watcher.onPresence(
                    ++lastEvent,
                    new PresenceLog.Event(seat.room(), seat.participant(), after.mark(), after.isListed()));
        }
    }

    /** One pass over the cell for each death is cheaper than an index that every join must keep. */
    private void end(Predicate<Tenure> ended) {
        if (tenures.values().stream().anyMatch(tenure -> tenure.claims > 0 && ended.test(tenure))) {
            rooms.forEach((room, audience) -> audience.heldBy(ended)
                    .forEach((participant, standing) ->
                            store(new Seat(room, participant), standing, standing.without(ended))));
        }
        tenures.values().removeIf(ended);
    }

    private void endRoom(long room) {
        Audience audience = rooms.remove(room);
        if (audience != null) {
            audience.end();
            assignments -= audience.size();
            weight -= audience.weight();
            listed -= audience.listedCount();
        }
    }

    private void sweep(Consumer<Seat> onForgotten) {
        sweeps++;
        forgotten.onSweep(sweeps);
        rooms.forEach((room, audience) ->
                assignments -= audience.forgetLapsedBefore(sweeps - SWEEPS_KEPT, (name, assignment) -> {
                    onForgotten.accept(new Seat(room, name));
                    keepMarkOf(assignment);
                }));
        rooms.values().removeIf(audience -> audience.size() == 0);
        weigh();
    }

    /** Until the era has a name, nobody has read presence. */
    private void keepMarkOf(Assignment assignment) {
        forgottenMark = era == 0 ? 0 : Math.max(forgottenMark, assignment.mark());
    }

    private void weigh() {
        weight = rooms.values().stream().mapToLong(Audience::weight).sum();
    }
}
