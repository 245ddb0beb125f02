package com.stagecast.relay.control.registry.audience;

import static com.stagecast.relay.control.counts.ShareMessage.DEAD_AFTER_NS;

import com.stagecast.relay.control.counts.ShareMessage;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Divides each room's {@code max_listeners} into shares for the cells, which never add up to more. The one exception is a cell that is
 * being left, whose listeners get a second seat to move to. Shares are kept in the leader's memory, and a new leader learns them from the cells.
 */
public final class Allotter {
    /** Nobody is kept waiting for a cell that has been silent for this long. It outlasts a directory's election. */
    private static final long SILENT_AFTER_NS = 2 * Timing.SECOND;

    /** By then a cell that is back has freed the seats of those who left it meanwhile. */
    private static final long SETTLE_AFTER_NS = 10 * Timing.SECOND;

    private static final long RECALL_EVERY_NS = 500 * Timing.MS;
    /** For this long after a room has been short of seats, no cell gets more than it wants. */
    private static final long SCARCE_FOR_NS = 10 * Timing.SECOND;

    private static final long LOOK_EVERY_NS = 100 * Timing.MS;

    private final Env env;
    private final Catalog catalog;
    private final ClusterClock clock;
    private final ReplicatedLog log;
    private final Rolls rolls;
    private final Map<String, Account> accounts = new TreeMap<>();
    /** When the cells were last asked for a room's empty seats, or last answered. */
    private final SequencedMap<Long, Long> recalledNs = new LinkedHashMap<>();

    /** The rooms that were given other cells in the last {@link ShareMessage#DEAD_AFTER_NS}. */
    private final SequencedMap<Long, Long> assignedNs = new LinkedHashMap<>();

    private boolean leads;
    private long lookAtNs;

    /** What this leader knows of one cell. */
    private final class Account {
        final String cell;
        final Long2IntMap holds = new Long2IntOpenHashMap();
        /** As of its last word about each room. */
        final Long2IntMap seated = new Long2IntOpenHashMap();

        final LongSet recalled = new LongLinkedOpenHashSet();
        /** The rooms in which its listeners may have to give way. */
        final LongSet toSettle = new LongOpenHashSet();

        final Allowance openings = new Allowance(250 * Timing.MS, 0);
        /** The cell may hold any number of seats in rooms up to this id, by an earlier leader's leave. */
        long unknownUpTo;

        @Nullable
        Link link;

        long era;
        long session;
        long formerSession;
        long round;
        long heardNs = env.nowNs();
        long settleAtNs = Long.MAX_VALUE;
        boolean hasNewRecalls;
        boolean isFed = true;
        boolean isDead;

        Account(String cell) {
            this.cell = cell;
        }

        int mayHold(Room room) {
            return isUnknown(room) ? room.options().maxListeners() : holds.get(room.id());
        }

        /** A room may only just have left the cell. But one that is silent holds up no room that it does not have. */
        boolean isUnknown(Room room) {
            return room.id() <= unknownUpTo && (room.allows(cell) || !isSilent());
        }

        boolean isAwaited(Room room) {
            return (isUnknown(room) || recalled.contains(room.id())) && !isSilent();
        }

        boolean isSilent() {
            return env.nowNs() - heardNs >= SILENT_AFTER_NS;
        }

        boolean isBeingLeft(Room room) {
            Cell listed = catalog.cell(cell);
            return listed == null || listed.drainByMs() != 0 || !room.allows(cell) || !isFed;
        }

        boolean isLongSilent() {
            return env.nowNs() - heardNs >= DEAD_AFTER_NS;
        }

        /** Whether it has lost its share without a word. Its servers follow a drain or an assignment with no directory. */
        boolean hasLost(Room room) {
            Cell listed = catalog.cell(cell);
            long drainByMs = listed == null ? 0 : listed.drainByMs();
            boolean isDrained = drainByMs != 0 && clock.nowMs() >= drainByMs + DEAD_AFTER_NS / Timing.MS;
            boolean isUnassigned = !room.allows(cell) && !assignedNs.containsKey(room.id());
            return isDead || (isLongSilent() && (isDrained || isUnassigned));
        }

        void recall(Room room) {
            hasNewRecalls |= recalled.add(room.id());
        }

        void sendRecalls() {
            hasNewRecalls = false;
            if (!recalled.isEmpty()) {
                send(new ShareMessage.Recall(recalled.longStream()
                        .limit(2 * ShareMessage.MAX_ROOMS)
                        .boxed()
                        .toList()));
            }
        }

        void send(ShareMessage message) {
            if (link != null) {
                link.send(message.write());
            }
        }
    }

    public Allotter(Env env, Mesh mesh, ReplicatedLog log, Rolls rolls) {
        this.env = env;
        this.log = log;
        this.rolls = rolls;
        catalog = mesh.catalog();
        clock = mesh.clock();
        mesh.feed().watch(change -> {
            if (change.entry() instanceof Entry.Removal && change.before() != null) {
                for (Account account : accounts.values()) {
                    account.holds.remove(change.before().id());
                    account.seated.remove(change.before().id());
                    account.toSettle.remove(change.before().id());
                    account.recalled.remove(change.before().id());
                }
            } else if (change.entry() instanceof Room room
                    && room.options().maxListeners() != 0
                    && (change.before() == null || !change.before().cells().equals(room.cells()))) {
                if (leads && change.before() != null) {
                    assignedNs.putLast(room.id(), env.nowNs());
                }
                // Its cells get their shares now, in case the registry is away when listeners come.
                accounts.values().stream()
                        .filter(each -> room.allows(each.cell))
                        .forEach(each -> each.recall(room));
            }
        });
    }

    /** The registry has another leader. */
    public void reset(boolean leading) {
        leads = leading;
        accounts.clear();
        recalledNs.clear();
        assignedNs.clear();
        if (leading) {
            catalog.cells().forEach(cell -> accountOf(cell.name()).unknownUpTo = catalog.version());
        }
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.DIRECTORY) {
            throw new MalformedException("only directories have shares");
        } else if (!leads || catalog.cell(from.cell()) == null) {
            return;
        }
        Account account = accountOf(from.cell());
        switch (ShareMessage.read(in)) {
            case ShareMessage.Ask ask when ask.needs().size() <= ShareMessage.MAX_ROOMS -> onAsk(account, from, ask);
            case ShareMessage.WhoSits who when fit(who.seats()) -> passOn(account, from, who.seats());
            case ShareMessage.Sitting sitting ->
                accounts.values().stream()
                        .filter(each -> each.session == sitting.asker())
                        .forEach(each -> each.send(sitting));
            default -> throw new MalformedException("not a directory's message about shares");
        }
    }

    private static boolean fit(List<Seat> seats) {
        return seats.stream().mapToInt(DirectoryMessage::bytesOf).sum() <= DirectoryMessage.MAX_SEAT_BYTES;
    }

    /** A silent cell cannot say who its listeners are, so anybody may be. */
    private void passOn(Account asker, Link from, List<Seat> seats) {
        for (Account other : accounts.values()) {
            List<Seat> mayHave = seats.stream()
                    .filter(seat -> {
                        Room room = catalog.room(seat.room());
                        return other != asker
                                && room != null
                                && !other.hasLost(room)
                                && other.isBeingLeft(room)
                                && other.mayHold(room) > 0;
                    })
                    .toList();
            if (mayHave.isEmpty()) {
                continue;
            }
            if (other.isSilent()) {
                from.send(new ShareMessage.Sitting(asker.session, mayHave).write());
            } else {
                other.send(new ShareMessage.WhoSits(asker.session, mayHave));
            }
        }
    }

    private void onAsk(Account account, Link from, ShareMessage.Ask ask) {
        if (ask.session() == 0 || ask.session() != account.session) {
            open(account, from, ask);
        } else if (ask.round() >= account.round) {
            account.round = ask.round();
            account.link = from;
            if (account.isLongSilent()) {
                account.isDead = false;
                account.settleAtNs = env.nowNs() + SETTLE_AFTER_NS;
                account.recalled.addAll(account.holds.keySet());
            } else if (account.unknownUpTo != 0 && ask.mayOweSeats()) {
                // An earlier leader may have taken it for dead.
                account.settleAtNs = Math.min(account.settleAtNs, env.nowNs() + SETTLE_AFTER_NS);
            }
            account.heardNs = env.nowNs();
            account.unknownUpTo = ask.hasStatedAll() ? 0 : account.unknownUpTo;
            lookAtCells();
            if (env.nowNs() >= account.settleAtNs) {
                beginToSettle(account);
            }
            List<ShareMessage.Share> shares =
                    ask.needs().stream().map(need -> allot(account, need)).toList();
            from.send(new ShareMessage.Answer(ask.session(), ask.round(), ask.part(), shares).write());
            account.hasNewRecalls |= ask.part() == 0; // in case the last was lost
            accounts.values().stream().filter(each -> each.hasNewRecalls).forEach(Account::sendRecalls);
        }
    }

    private Account accountOf(String cell) {
        return accounts.computeIfAbsent(cell, Account::new);
    }

    /** It goes through the log, so that a cell never goes back to a leader that has been replaced. */
    private void open(Account account, Link from, ShareMessage.Ask ask) {
        if (account.session != 0 && ask.era() == account.era && ask.session() == account.formerSession) {
            from.send(new ShareMessage.Opened(ask.round(), account.session).write());
        } else if (account.openings.trySpend(env.nowNs())) {
            log.submit(Command.toLogEntry(List.of()), outcome -> {
                if (outcome instanceof ReplicatedLog.Outcome.Applied) {
                    if (ask.era() != account.era || ask.session() != account.formerSession) {
                        account.session = env.random().nextLong(1, Long.MAX_VALUE);
                        account.era = ask.era();
                        account.formerSession = ask.session();
                        account.round = 0;
                    }
                    from.send(new ShareMessage.Opened(ask.round(), account.session).write());
                }
            });
        }
    }

    private void lookAtCells() {
        long nowNs = env.nowNs();
        if (nowNs < lookAtNs) {
            return;
        }
        lookAtNs = nowNs + LOOK_EVERY_NS;
        accounts.keySet().removeIf(cell -> catalog.cell(cell) == null);
        for (Account account : accounts.values()) {
            List<String> servers = catalog.nodes(Role.VOICE, account.cell).stream()
                    .map(Node::name)
                    .toList();
            account.isFed = servers.stream().anyMatch(rolls::hears);
            account.isDead |= account.isLongSilent() && servers.stream().noneMatch(rolls::mayBeFed);
        }
        while (!recalledNs.isEmpty() && nowNs - recalledNs.firstEntry().getValue() >= SCARCE_FOR_NS) {
            recalledNs.pollFirstEntry();
        }
        while (!assignedNs.isEmpty() && nowNs - assignedNs.firstEntry().getValue() >= DEAD_AFTER_NS) {
            assignedNs.pollFirstEntry();
        }
    }

    /** Has all cells count their listeners in the rooms that may be over their caps, now that this cell is back. */
    private void beginToSettle(Account back) {
        back.toSettle.clear();
        for (long id : back.holds.keySet()) {
            Room room = catalog.room(id);
            List<Account> cells = room == null ? List.of() : answeringAndStaying(room);
            if (room != null
                    && cells.contains(back)
                    && sum(cells, each -> each.holds.get(id)) > room.options().maxListeners()) {
                back.toSettle.add(id);
                cells.forEach(each -> each.recall(room));
            }
        }
        // An answer may be lost, and so may the cell's word to its servers.
        back.settleAtNs = back.toSettle.isEmpty() ? Long.MAX_VALUE : env.nowNs() + SETTLE_AFTER_NS;
    }

    /** Nobody is put out for the sake of a silent cell's listeners, or of those who may have moved and so count twice. */
    private int surplusOf(Account asker, Room room) {
        if (!asker.toSettle.contains(room.id())) {
            return 0;
        }
        List<Account> cells = answeringAndStaying(room);
        if (cells.stream().anyMatch(each -> each.isAwaited(room))) {
            asker.recall(room);
            return 0;
        }
        asker.toSettle.remove(room.id());
        long over =
                sum(cells, each -> each.seated.get(room.id())) - room.options().maxListeners();
        int surplus = cells.contains(asker) ? Math.clamp(over, 0, asker.seated.get(room.id())) : 0;
        asker.seated.mergeInt(room.id(), -surplus, Integer::sum);
        return surplus;
    }

    private List<Account> answeringAndStaying(Room room) {
        return accounts.values().stream()
                .filter(each -> !each.isSilent() && !each.isBeingLeft(room))
                .toList();
    }

    private ShareMessage.Share allot(Account asker, ShareMessage.Need need) {
        Room room = catalog.room(need.room());
        if (room == null || room.options().maxListeners() == 0) {
            asker.recalled.remove(need.room());
            return new ShareMessage.Share(
                    need.room(), 0, catalog.hasEnded(need.room()), !catalog.hasEnded(need.room()), 0);
        }
        if (need.holds() <= need.wants() && asker.recalled.remove(room.id()) && recalledNs.containsKey(room.id())) {
            recalledNs.putLast(room.id(), env.nowNs());
        }
        List<Account> others = accounts.values().stream()
                .filter(each -> each != asker && !each.hasLost(room))
                .toList();
        List<Account> staying = others.stream()
                .filter(each -> !asker.isFed || !each.isBeingLeft(room))
                .toList();
        int seats = Math.max(
                Math.min(withSpare(room, need.wants(), staying.size() + 1), leftBy(others, room)),
                Math.min(need.withMovers(), leftBy(staying, room)));
        // A share shrinks only for the sake of seats that others are known to hold.
        long known = sum(others, each -> each.holds.get(room.id()));
        seats = Math.max(seats, Math.clamp(room.options().maxListeners() - known, 0, need.share()));
        asker.holds.put(room.id(), Math.max(seats, need.holds()));
        asker.seated.put(room.id(), need.seated());
        if (seats > Math.max(need.holds(), leftBy(others, room))) {
            // The cells that the movers leave must not fill those seats again.
            others.stream().filter(each -> !staying.contains(each)).forEach(each -> each.recall(room));
        }
        int surplus = surplusOf(asker, room);
        boolean isShort = seats < need.wants();
        Long lastNs = recalledNs.get(room.id());
        if (isShort && (lastNs == null || env.nowNs() - lastNs >= RECALL_EVERY_NS)) {
            recalledNs.putLast(room.id(), env.nowNs());
            others.stream().filter(each -> each.holds.get(room.id()) > 0).forEach(each -> each.recall(room));
        }
        return new ShareMessage.Share(
                room.id(),
                seats,
                isShort && others.stream().noneMatch(each -> each.isAwaited(room)),
                others.stream().anyMatch(each -> each.isUnknown(room)),
                surplus);
    }

    /** Spare seats let most joins go ahead without a question to the registry. */
    private int withSpare(Room room, int wants, int cells) {
        int cap = room.options().maxListeners();
        return recalledNs.containsKey(room.id()) ? wants : Math.clamp(wants + wants / 8L, cap / cells, cap);
    }

    private static int leftBy(List<Account> cells, Room room) {
        int cap = room.options().maxListeners();
        return Math.clamp(cap - sum(cells, each -> each.mayHold(room)), 0, cap);
    }

    private static long sum(List<Account> cells, ToLongFunction<Account> seats) {
        return cells.stream().mapToLong(seats).sum();
    }
}
