package com.stagecast.relay.control.registry.audience;

import com.stagecast.relay.control.counts.CountCopy;
import com.stagecast.relay.control.counts.CountMessage;
import com.stagecast.relay.control.ops.RoomTotals;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Each room's listeners in all cells, now and so far. Every member follows the cells, so a new leader has the totals at hand. */
public final class Turnout {
    /** Rooms whose counts stand still have their bitrates looked at in turn. */
    private static final int METERED_AT_ONCE = 2500;

    private static final long METER_EVERY_NS = Timing.SECOND;

    private final Env env;
    private final Mesh mesh;
    private final Catalog catalog;
    private final Rolls rolls;
    private final Map<String, CountCopy> byCell = new TreeMap<>();
    private final Long2ObjectMap<Sum> byRoom = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Sum> attended = new Long2ObjectLinkedOpenHashMap<>();
    private List<String> unfed = List.of();
    private LongConsumer onChange = _ -> {};
    /** Rooms up to this id have lived through a time that this member did not see. */
    private long unseenUpTo = Long.MAX_VALUE;

    /** Those that can have listeners. One that has no nodes yet would never answer. */
    private List<String> cells = List.of();

    private boolean cellsChanged = true;
    private long askAtNs;
    private long meterAtNs;

    private static final class Sum {
        long listeners;
        final Peak peak = new Peak();
        double seconds;
        double bytes;
        long meteredNs;
    }

    public Turnout(Env env, Mesh mesh, Rolls rolls) {
        this.env = env;
        this.mesh = mesh;
        this.catalog = mesh.catalog();
        this.rolls = rolls;
        mesh.feed().watch(change -> {
            cellsChanged |= change.touchesNodes();
            if (change.entry() == null) {
                // A room that is newer than the snapshot may come back with the entries after it.
                byRoom.keySet().removeIf((long room) -> catalog.hasEnded(room));
            } else if (change.entry() instanceof Entry.Removal && change.before() != null) {
                byRoom.remove(change.before().id());
            }
        });
    }

    /** Calls back with each room in which somebody has come or gone. */
    void watch(LongConsumer watcher) {
        onChange = watcher;
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.DIRECTORY) {
            throw new MalformedException("only directories exchange counts");
        }
        CountCopy copy = byCell.get(from.cell());
        if (CountMessage.read(in) instanceof CountMessage.Page page
                && copy != null
                && page.unaccounted().stream().noneMatch(rolls::mayBeFed)) {
            copy.onPage(page);
            askAtNs = 0;
        }
    }

    /** With {@code confirms}, the cells prove their answers through their logs. */
    public long onTick(long now, boolean confirms) {
        if (cellsChanged) {
            cellsChanged = false;
            cells = catalog.nodes().stream()
                    .filter(node -> node.has(Role.VOICE) || node.has(Role.DIRECTORY))
                    .map(Node::cell)
                    .distinct()
                    .toList();
            cells.forEach(cell ->
                    byCell.computeIfAbsent(cell, _ -> new CountCopy(catalog, now, (room, _) -> recount(room))));
            askAtNs = 0;
        }
        if (now >= askAtNs) {
            ask(now, confirms);
        }
        if (unseenUpTo == Long.MAX_VALUE && catalog.hasCaughtUp()) {
            unseenUpTo = catalog.version();
        }
        if (now >= meterAtNs) {
            meterAtNs = now + METER_EVERY_NS;
            unfed = byCell.keySet().stream()
                    .filter(cell ->
                            catalog.nodes(Role.VOICE, cell).stream().noneMatch(node -> rolls.hears(node.name())))
                    .toList();
            for (int left = Math.min(METERED_AT_ONCE, attended.size()); left > 0; left--) {
                meter(attended.firstLongKey(), attended.removeFirst());
            }
        }
        return askAtNs;
    }

    public RoomTotals totalsOf(Room room, boolean timedOut) {
        Sum sum = byRoom.getOrDefault(room.id(), new Sum());
        meter(room.id(), sum);
        return new RoomTotals(
                sum.peak.most(),
                Math.round(sum.seconds),
                Math.round(sum.bytes),
                room.id() > unseenUpTo && !missesACell() && !sum.peak.mayBeTooLow(),
                timedOut);
    }

    boolean hasListeners(long room) {
        return attended.containsKey(room);
    }

    int listeners(long room, String cell) {
        CountCopy copy = byCell.get(cell);
        return copy == null ? 0 : copy.listeners(room);
    }

    /** Whether the cell has just said that it has none of the room's listeners. */
    boolean isEmpty(long room, String cell) {
        CountCopy copy = byCell.get(cell);
        return copy != null && !copy.hasMissedAnAnswer(env.nowNs()) && copy.listeners(room) == 0;
    }

    /** Whether the cell's directory has not answered for seconds. */
    boolean isSilent(String cell) {
        CountCopy copy = byCell.get(cell);
        return copy != null && copy.hasLapsed();
    }

    boolean missesACell() {
        return byCell.values().stream().anyMatch(CountCopy::hasLapsed);
    }

    /** Every cell has proved that the counts here have all changes from before this time. */
    long confirmedNs() {
        return cells.stream()
                .map(byCell::get)
                .mapToLong(copy -> copy == null ? 0 : copy.confirmedNs())
                .min()
                .orElse(0);
    }

    private void ask(long now, boolean confirms) {
        askAtNs = Long.MAX_VALUE;
        byCell.forEach((cell, copy) ->
                askAtNs = Math.min(askAtNs, copy.onTick(now, () -> directoryOf(cell), confirms)));
        byCell.entrySet().removeIf(each -> each.getValue().hasLapsed() && !cells.contains(each.getKey()));
        if (unseenUpTo != Long.MAX_VALUE && missesACell()) {
            unseenUpTo = catalog.version();
        }
    }

    private List<Link> directoryOf(String cell) {
        return mesh.links(Role.DIRECTORY).stream()
                .filter(link -> link.cell().equals(cell))
                .toList();
    }

    private void recount(long id) {
        Room room = catalog.room(id);
        if (room == null) {
            return;
        }
        Sum sum = byRoom.computeIfAbsent(id, _ -> new Sum());
        meter(id, sum);
        onChange.accept(id);
    }

    private boolean isBeingLeft(String name, @Nullable Room room) {
        Cell cell = catalog.cell(name);
        return cell == null || cell.drainByMs() != 0 || (room != null && !room.seatsIn(name)) || hasFailed(name);
    }

    private boolean hasFailed(String name) {
        return unfed.contains(name) || Objects.requireNonNull(byCell.get(name)).hasMissedAnAnswer(env.nowNs());
    }

    /** Adds the time since the last call, and then adds up the cells' counts afresh. */
    private void meter(long id, Sum sum) {
        Room room = catalog.room(id);
        double seconds = (double) sum.listeners * (env.nowNs() - sum.meteredNs) / Timing.SECOND;
        sum.seconds += seconds;
        sum.bytes += room == null ? 0 : seconds * rolls.speakers.sentKbitPerS(room) * 1000 / Byte.SIZE;
        sum.meteredNs = env.nowNs();
        sum.listeners =
                byCell.values().stream().mapToLong(copy -> copy.listeners(id)).sum();
        List<String> left =
                byCell.keySet().stream().filter(cell -> isBeingLeft(cell, room)).toList();
        long leaving = left.stream()
                .map(byCell::get)
                .mapToLong(copy -> copy.listeners(id))
                .sum();
        long largest = byCell.values().stream()
                .mapToLong(copy -> copy.listeners(id))
                .max()
                .orElse(0);
        sum.peak.add(
                largest,
                sum.listeners - leaving,
                leaving,
                left,
                left.stream().filter(this::hasFailed).toList(),
                env.nowNs());
        if (room != null && sum.listeners > 0) {
            attended.putAndMoveToLast(id, sum);
        } else {
            attended.remove(id);
        }
    }
}
