package com.stagecast.relay.control.directory;

import com.stagecast.relay.control.uplink.PresenceLog;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cell's record of its listeners: for each seat the highest generation committed, and the live voice servers that
 * claim it. A seat is listed while it has a claim. Its assignment is kept for at least 60 seconds more, counted while
 * the directory has a leader, or until its room ends.
 */
public final class Directory implements ReplicatedState {
    public static final long SWEEP_NS = 10 * Timing.SECOND;

    /** The version of the log's entries and of snapshots. */
    static final int FORMAT = 1;

    /** A cell's 320,000 seats, with each taken three times over within a minute. */
    private static final int MAX_ASSIGNMENTS = 1_000_000;

    private static final int SWEEPS_KEPT = 6;

    private final Watcher watcher;
    private final int maxAssignments;
    private final NavigableMap<String, Tenure> tenures = new TreeMap<>();
    private final NavigableMap<Long, Audience> rooms = new TreeMap<>();
    private long lastTenure;
    private long lastEvent;
    private long sweeps;
    private int assignments;
    private int listed;

    /** Hears of changes as they are applied, on every member. */
    public interface Watcher {
        void onPresence(long sequence, PresenceLog.Event event);

        void onReplaced(Tenure loser, Seat.At winner);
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

    public @Nullable Assignment assignment(long room, String participant) {
        Audience audience = rooms.get(room);
        return audience == null ? null : audience.get(participant);
    }

    /**
     * What became of a claim that has been applied, as {@link DirectoryMessage.Committed} states it. It follows from
     * the state, so a repeated batch needs no stored answer.
     */
    public long verdict(Seat.At asked) {
        Assignment standing = asked.generation() == 0
                ? null
                : assignment(asked.seat().room(), asked.seat().participant());
        long generation = standing == null ? 0 : standing.generation();
        if (generation < asked.generation()) {
            return DirectoryMessage.Committed.FULL;
        }
        return generation == asked.generation() ? 0 : generation;
    }

    @Override
    public byte[] apply(byte[] entry) {
        Reader in = new Reader(entry);
        checkFormat(in);
        while (in.remaining() > 0) {
            switch (Command.read(in)) {
                case Command.Open open -> open(open);
                case Command.Batch batch -> apply(batch);
                case Command.Expire(List<Long> ids) -> end(tenure -> ids.contains(tenure.id()));
                case Command.EndRooms(List<Long> ended) -> ended.forEach(this::endRoom);
                case Command.Sweep() -> sweep();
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
    }

    @Override
    public Snapshot snapshot() {
        Writer out =
                new Writer().u8(FORMAT).varint(lastTenure).varint(lastEvent).varint(sweeps);
        out.list(tenures.values(), (to, tenure) -> tenure.write(to));
        Map<Long, Consumer<Writer>> audiences = new TreeMap<>();
        rooms.forEach((room, audience) -> audiences.put(room, audience.copy()));
        return stream -> {
            Writer whole = new Writer().raw(out.toBytes());
            whole.list(audiences.entrySet(), (to, room) -> room.getValue().accept(to.varint(room.getKey())));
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
        } catch (MalformedException e) {
            throw new IOException("cannot read the directory's snapshot: " + e.getMessage(), e);
        }
        assignments = rooms.values().stream().mapToInt(Audience::size).sum();
        listed = rooms.values().stream().mapToInt(Audience::listedCount).sum();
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

    private void apply(Command.Batch batch) {
        Tenure tenure = tenures.get(batch.server());
        if (tenure == null || tenure.id() != batch.tenure() || batch.number() != tenure.lastBatch + 1) {
            return;
        }
        tenure.lastBatch++;
        for (Seat.At asked : batch.seats()) {
            tenure.replaced.remove(asked.seat());
            Assignment standing = assignment(asked.seat().room(), asked.seat().participant());
            if (standing == null) {
                if (asked.generation() > 0 && assignments < maxAssignments) {
                    assignments++;
                    set(asked, List.of(), tenure.alone);
                }
            } else if (asked.generation() > standing.generation()) {
                replace(asked, standing, tenure);
            } else if (asked.generation() == standing.generation()) {
                share(asked, standing, tenure);
            } else {
                release(asked.seat(), standing, holder -> holder == tenure);
            }
        }
    }

    private void replace(Seat.At winner, Assignment standing, Tenure tenure) {
        for (Tenure loser : standing.holders()) {
            if (loser != tenure) {
                loser.replaced.put(winner.seat(), winner.generation());
                watcher.onReplaced(loser, winner);
            }
        }
        set(winner, standing.holders(), tenure.alone);
    }

    private void share(Seat.At asked, Assignment standing, Tenure tenure) {
        List<Tenure> holders = standing.holders();
        if (holders.isEmpty()) {
            set(asked, holders, tenure.alone);
        } else if (!holders.contains(tenure)) {
            store(
                    asked,
                    holders,
                    Stream.concat(holders.stream(), Stream.of(tenure)).toList());
        }
    }

    private void release(Seat seat, Assignment standing, Predicate<Tenure> leaves) {
        List<Tenure> left = standing.holders().stream().filter(leaves.negate()).toList();
        if (left.size() == standing.holders().size()) {
            return;
        }
        if (left.isEmpty()) {
            set(seat.at(standing.generation()), standing.holders(), List.of());
        } else {
            store(seat.at(standing.generation()), standing.holders(), left);
        }
    }

    /** Stores a change that is news to the application: a listener came, came anew, or went. */
    private void set(Seat.At held, List<Tenure> before, List<Tenure> after) {
        store(held, before, after);
        Seat seat = held.seat();
        watcher.onPresence(
                ++lastEvent,
                new PresenceLog.Event(seat.room(), seat.participant(), held.generation(), !after.isEmpty()));
    }

    private void store(Seat.At held, List<Tenure> before, List<Tenure> after) {
        before.forEach(holder -> holder.claims--);
        after.forEach(holder -> holder.claims++);
        listed += Boolean.compare(!after.isEmpty(), !before.isEmpty());
        rooms.computeIfAbsent(held.seat().room(), _ -> new Audience())
                .put(held.seat().participant(), new Assignment(held.generation(), after, after.isEmpty() ? sweeps : 0));
    }

    /** One pass over the cell for each death is cheaper than an index that every join must keep. */
    private void end(Predicate<Tenure> ended) {
        if (tenures.values().stream().anyMatch(tenure -> tenure.claims > 0 && ended.test(tenure))) {
            rooms.forEach((room, audience) -> audience.heldBy(ended)
                    .forEach((participant, standing) -> release(new Seat(room, participant), standing, ended)));
        }
        tenures.values().removeIf(ended);
    }

    private void endRoom(long room) {
        Audience audience = rooms.remove(room);
        if (audience != null) {
            audience.end();
            assignments -= audience.size();
            listed -= audience.listedCount();
        }
    }

    private void sweep() {
        sweeps++;
        rooms.values().forEach(audience -> assignments -= audience.forgetLapsedBefore(sweeps - SWEEPS_KEPT));
        rooms.values().removeIf(audience -> audience.size() == 0);
    }
}
