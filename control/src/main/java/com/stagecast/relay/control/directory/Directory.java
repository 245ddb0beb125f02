package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.catalog.Weight;
import com.stagecast.relay.core.directory.Generations;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.log.TaggedSnapshot;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A cell's replicated record of who is assigned to it. Which voice server has each listener is not part of it: the leader keeps
 * that in memory.
 *
 * <p>A join may be acknowledged once an assignment {@linkplain #covers covers} it. From the first time that a device rejoins in a
 * room, each assignment in that room covers all the {@link Generations} of its device, so further rejoins commit nothing.
 */
public final class Directory implements ReplicatedState {
    /** The version of the log's entries. */
    static final int FORMAT = 3;

    private static final int ASSIGNED_TABLE = 1;
    private static final int INHERITED_TABLE = 2;
    private static final int ROOMS_WITH_REJOINS_TABLE = 3;

    /** Release 0.5.0 kept shares of rooms' caps in it. Its rows are dropped. */
    private static final int SHARES_TABLE = 240;

    private final Assignments assigned = new Assignments();

    /** What {@link OldRecords} has read. Members may differ in it, so it covers no join. */
    private final Assignments inherited = new Assignments();

    private final Set<Long> roomsWithRejoins = new TreeSet<>();
    private final Supplier<Testimony> ofServers;
    private final Levels levels;
    private int level = Levels.FIRST;
    private long era;

    public Directory() {
        this(Levels.OWN, () -> Testimony.WHOLE);
    }

    /** @param ofServers whether the cell's voice servers have all their seats on record here */
    public Directory(Levels levels, Supplier<Testimony> ofServers) {
        this.levels = levels;
        this.ofServers = ofServers;
    }

    /** No acknowledged join of the seat has a higher generation than this. It is 0 if the seat has no assignment. */
    public long generation(Seat seat) {
        return Math.max(coveredUpTo(seat), inherited.generation(seat));
    }

    /** The highest generation that was itself committed for the seat, or 0. */
    public long committedGeneration(Seat seat) {
        return Math.max(assigned.generation(seat), inherited.generation(seat));
    }

    /** Makes questions about these seats quicker, for a moment. */
    public void prefetch(List<Seat> seats) {
        assigned.prefetch(seats);
    }

    public boolean covers(Seat.At session) {
        return session.generation() <= coveredUpTo(session.seat());
    }

    /** Every seat but the inherited ones. */
    public List<Seat> seats() {
        return assigned.all().stream().map(Seat.At::seat).toList();
    }

    public Stream<Long> rooms() {
        return Stream.of(assigned.rooms(), inherited.rooms())
                .flatMap(Set::stream)
                .distinct();
    }

    public List<Seat> seats(long room) {
        return Stream.concat(assigned.seats(room), inherited.seats(room)).toList();
    }

    public int size() {
        return assigned.size() + inherited.size();
    }

    public int size(long room) {
        return assigned.size(room) + inherited.size(room);
    }

    /** The {@link Weight} of its assignments. */
    public long weight() {
        return assigned.weight() + inherited.weight();
    }

    /** What the last leader drew as it began. While a member finds its own here, nobody else has led. A snapshot resets it to 0. */
    public long era() {
        return era;
    }

    @Override
    public int level() {
        return level;
    }

    @Override
    public Levels levels() {
        return levels;
    }

    /** Whether this log may hold a level's commands. */
    public boolean hasLevel(int wanted) {
        return level >= wanted;
    }

    @Override
    public byte[] apply(byte[] entry) {
        Reader in = new Reader(entry);
        if (isOldFormat(in.u8())) {
            OldRecords.applyEntry(in, inherited);
        } else {
            while (in.remaining() > 0) {
                apply(Command.read(in));
            }
        }
        return new byte[0];
    }

    /** Old disks look like any others. But the servers report every seat to each new leader, who commits those that it lacks. */
    @Override
    public Supplier<Testimony> testForLoss() {
        Testimony byNow = ofServers.get();
        return () -> byNow;
    }

    @Override
    public void onRecovered(long wallMs) {
        era = 0;
    }

    @Override
    public Snapshot snapshot() {
        int format = TaggedSnapshot.formatOf(level);
        return Snapshot.inTurn(List.of(Snapshot.of(out -> out.u8(format)), tables().take()));
    }

    @Override
    public Snapshot summary() {
        return tables().without(INHERITED_TABLE).summarise();
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        try {
            int format = stream.read();
            level = Math.max(Levels.FIRST, TaggedSnapshot.levelOf(format));
            levels.requireReadable(level);
            if (level == Levels.FIRST && isOldFormat(format)) {
                List<Seat.At> seats = OldRecords.readSnapshot(new Reader(stream.readAllBytes()));
                tables().restoreFrom(_ -> {});
                inherited.replaceAll(seats);
            } else {
                tables().restore(stream);
            }
        } catch (MalformedException e) {
            throw new IOException("cannot read the directory's snapshot: " + e.getMessage(), e);
        }
        era = 0;
    }

    private TaggedSnapshot tables() {
        return new TaggedSnapshot()
                .with(ASSIGNED_TABLE, assigned.table())
                .with(INHERITED_TABLE, inherited.table())
                .with(ROOMS_WITH_REJOINS_TABLE, Table.of(roomsWithRejoins, Writer::varint, Reader::varint))
                .with(SHARES_TABLE, new Table<>(List::of, Writer::varint, Reader::varint, _ -> {}));
    }

    private static boolean isOldFormat(int format) {
        if (format != FORMAT && format != OldRecords.FORMAT) {
            throw new MalformedException("it has format " + format + ", which this build does not know");
        }
        return format == OldRecords.FORMAT;
    }

    private void apply(Command command) {
        switch (command) {
            case Command.Assign(List<Seat.At> seats) -> {
                List<Seat> all = new ArrayList<>(seats.size());
                seats.forEach(session -> all.add(session.seat()));
                prefetch(all);
                seats.forEach(this::assign);
            }
            case Command.Forget(List<Seat> seats) -> seats.forEach(this::forget);
            case Command.ForgetInherited() -> inherited.replaceAll(List.of());
            case Command.EndRooms(List<Long> rooms) -> rooms.forEach(this::endRoom);
            case Command.BeginEra(long begun) -> era = begun;
            case Command.Read() -> {}
            case Command.RaiseLevel(int raised) -> {
                levels.requireReadable(raised);
                level = Math.max(level, raised);
            }
        }
    }

    private void assign(Seat.At session) {
        inherited.remove(session.seat());
        long before = assigned.raise(session);
        if (before != 0 && before < session.generation() && Generations.areOfOneDevice(before, session.generation())) {
            roomsWithRejoins.add(session.seat().room());
        }
    }

    private void forget(Seat seat) {
        inherited.remove(seat);
        assigned.remove(seat);
        if (!assigned.rooms().contains(seat.room())) {
            roomsWithRejoins.remove(seat.room());
        }
    }

    private void endRoom(long room) {
        assigned.removeRoom(room);
        inherited.removeRoom(room);
        roomsWithRejoins.remove(room);
    }

    private long coveredUpTo(Seat seat) {
        long committed = assigned.generation(seat);
        return committed != 0 && roomsWithRejoins.contains(seat.room())
                ? Generations.lastOfDevice(committed)
                : committed;
    }
}
