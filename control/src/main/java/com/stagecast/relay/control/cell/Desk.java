package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.control.seating.RaisedHands;
import com.stagecast.relay.control.seating.ServerLease;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.DirectoryMessage.Batch;
import com.stagecast.relay.core.directory.DirectoryMessage.Ruling;
import com.stagecast.relay.core.directory.DirectoryMessage.Verdict;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Where the leader answers its cell's voice servers. It drops what it cannot take, since they ask again. */
final class Desk {
    /** How many notices go out again when the oldest has stood from one heartbeat to the next. */
    private static final int REMINDERS = 200;

    /** Leaders share no counter, so leases are told apart by chance. */
    private static final long LEASE_IDS = 1L << 56;

    private final Env env;
    private final Directory directory;
    private final CellSeats table;
    private final RaisedHands hands;
    private final Committer committer;
    private final Lookout lookout;
    private final BooleanSupplier isFull;
    private final Caps caps;
    private final CellLimit limit;
    private final Map<String, Account> accounts = new HashMap<>();
    private final Set<String> opening = new HashSet<>();
    private final Writer out = new Writer();
    private boolean knowsSeats;

    /** The exchange with one server under one lease. */
    private static final class Account {
        final ServerLease lease;
        final long nonce;
        final Map<Long, Batch> early = new HashMap<>(); // overtook the one before
        final Map<Long, Taken> recent = new HashMap<>(); // for when an answer is lost
        long lastBatch;
        List<Seat.At> oldestNotice = List.of();

        Account(ServerLease lease, long nonce) {
            this.lease = lease;
            this.nonce = nonce;
        }
    }

    /** A batch that is in the table. It is answered once nothing is left to commit for it. */
    private static final class Taken {
        final DirectoryMessage.Recorded answer;
        List<Seat.At> uncommitted;
        boolean isCommitting;

        Taken(DirectoryMessage.Recorded answer, List<Seat.At> uncommitted) {
            this.answer = answer;
            this.uncommitted = uncommitted;
        }
    }

    Desk(
            Env env,
            Directory directory,
            CellSeats table,
            RaisedHands hands,
            Committer committer,
            Lookout lookout,
            Caps caps,
            CellLimit limit,
            BooleanSupplier isFull) {
        this.caps = caps;
        this.limit = limit;
        this.env = env;
        this.directory = directory;
        this.table = table;
        this.hands = hands;
        this.committer = committer;
        this.lookout = lookout;
        this.isFull = isFull;
    }

    void onMessage(Link server, DirectoryMessage message) {
        switch (message) {
            case DirectoryMessage.Heartbeat _ -> onHeartbeat(server);
            case DirectoryMessage.Open open -> onOpen(server, open);
            case Batch batch -> onBatch(server, batch);
            case DirectoryMessage.Covers(List<Seat.At> seats) ->
                tell(
                        server,
                        seats.stream().filter(seat -> !table.isSeated(seat)).toList(),
                        DirectoryMessage.Unheld::new);
            case DirectoryMessage.Check(List<Seat.At> seats) -> onCheck(server, seats);
            default -> throw new MalformedException("not a message for a directory");
        }
    }

    /** Forgets what was kept for leases that have ended. */
    void onRound() {
        accounts.keySet().removeIf(server -> table.lease(server) == null);
    }

    private void tell(Link server, List<Seat.At> seats, Function<List<Seat.At>, DirectoryMessage> message) {
        DirectoryMessage.inParts(seats, Seat.At::seat).forEach(part -> send(server, message.apply(part)));
    }

    void announce(Link server) {
        knowsSeats = knowsSeats || lookout.hasAllReports();
        ServerLease lease = table.lease(server.node());
        Account account = accountOf(server);
        send(
                server,
                new DirectoryMessage.Leading(
                        lease == null ? 0 : lease.id(),
                        lookout.recordedNs() / 1000,
                        account == null ? 0 : account.lastBatch,
                        knowsSeats));
    }

    private @Nullable Account accountOf(Link server) {
        return table.lease(server.node()) == null ? null : accounts.get(server.node());
    }

    private void onHeartbeat(Link server) {
        if (!committer.isStalled()) { // A server that is not answered sends its newcomers elsewhere.
            announce(server);
        }
        if (!caps.fullRooms().isEmpty()) {
            send(server, new DirectoryMessage.Full(caps.fullRooms()));
        }
        Account account = accountOf(server);
        if (account != null) {
            List<Seat.At> oldest = account.lease.replaced(1);
            if (oldest.equals(account.oldestNotice)) {
                tell(server, account.lease.replaced(REMINDERS), DirectoryMessage.Replaced::new);
            }
            account.oldestNotice = oldest;
        }
    }

    private void onCheck(Link server, List<Seat.At> seats) {
        DirectoryMessage.Checked answer = new DirectoryMessage.Checked(new ArrayList<>(), new ArrayList<>());
        seats.forEach(asked -> (caps.confirm(asked.seat()) ? answer.held() : answer.freed()).add(asked.generation()));
        send(server, answer);
    }

    private void onOpen(Link server, DirectoryMessage.Open open) {
        Account account = accountOf(server);
        if (account != null && account.nonce == open.nonce()) {
            send(server, new DirectoryMessage.Opened(open.nonce(), account.lease.id()));
        } else if ((account == null || account.lease.id() != open.heldLease()) && opening.add(server.node())) {
            committer.submitAtOnce(new Command.Read(), stillLeads -> {
                opening.remove(server.node());
                if (stillLeads) {
                    ServerLease lease = table.open(server.node(), env.random().nextLong(1, LEASE_IDS));
                    accounts.put(server.node(), new Account(lease, open.nonce()));
                    send(server, new DirectoryMessage.Opened(open.nonce(), lease.id()));
                }
            });
        }
    }

    private void onBatch(Link server, Batch batch) {
        if (!batch.seats().stream().allMatch(Desk::isWellFormed)) {
            throw new MalformedException("a batch holds an impossible seat");
        }
        Account account = accountOf(server);
        if (account == null || account.lease.id() != batch.lease()) {
            env.counters().dropped("batch_without_lease").increment();
        } else if (batch.number() > account.lastBatch + DirectoryMessage.WINDOW) {
            env.counters().dropped("batch_beyond_window").increment();
        } else if (batch.number() > account.lastBatch + 1) {
            account.early.put(batch.number(), batch);
        } else if (batch.number() > account.lastBatch) {
            for (Batch next = batch; next != null; next = account.early.remove(account.lastBatch + 1)) {
                answer(server, take(server, account, next));
            }
        } else {
            Taken repeated = account.recent.get(batch.number());
            if (repeated != null) {
                answer(server, repeated);
            }
        }
    }

    /** It checks only what keeps the state and the answers within their bounds. */
    private static boolean isWellFormed(Seat.Report report) {
        return report.highest() < Receipt.GENERATION_LIMIT
                && report.seat().participant().length() <= Names.MAX_BYTES;
    }

    private Taken take(Link server, Account account, Batch batch) {
        table.prefetch(batch.seats());
        Boolean takesNewcomers = null; // costly to find out, and a crowd that rejoins has none
        List<Verdict> verdicts = new ArrayList<>(batch.seats().size());
        List<Seat.At> uncommitted = new ArrayList<>();
        List<Seat.At> givenAway = new ArrayList<>();
        for (Seat.Report report : batch.seats()) {
            Seat seat = report.seat();
            Ruling ruling = limit.rule(report);
            if (ruling == Ruling.REFUSED || !caps.admits(report)) {
                limit.endTrial(seat);
                if (report.hears()) {
                    givenAway.add(seat.at(report.highest()));
                }
                verdicts.add(Verdict.FULL);
                continue;
            }
            if (report.highest() != 0 && !table.isDurable(seat.at(report.highest()))) {
                long committed = directory.committedGeneration(seat);
                if (committed == 0 && takesNewcomers == null) {
                    takesNewcomers = !isFull.getAsBoolean();
                }
                if (committed == 0 && Boolean.FALSE.equals(takesNewcomers)) {
                    limit.endTrial(seat);
                    verdicts.add(Verdict.FULL);
                    continue;
                }
                uncommitted.add(seat.at(Math.max(committed, report.highest())));
            }
            Verdict verdict = table.report(account.lease, report);
            if (verdict.seated() <= report.seated()) { // Otherwise a newer session has ended this one.
                hands.onReport(report);
            }
            verdicts.add(verdict.with(ruling));
        }
        tell(server, givenAway, DirectoryMessage.GivenAway::new);
        Taken taken = new Taken(new DirectoryMessage.Recorded(batch.lease(), batch.number(), verdicts), uncommitted);
        account.recent.put(++account.lastBatch, taken);
        account.recent.remove(account.lastBatch - DirectoryMessage.MOST_UNANSWERED);
        return taken;
    }

    /** If the commit fails, the server's next repeat of the batch tries it again. */
    private void answer(Link server, Taken taken) {
        if (taken.uncommitted.isEmpty()) {
            send(server, taken.answer);
        } else if (!taken.isCommitting) {
            taken.isCommitting = true;
            committer.submit(new Command.Assign(taken.uncommitted), applied -> {
                taken.isCommitting = false;
                if (applied) {
                    for (Seat.At assigned : taken.uncommitted) {
                        table.onAssigned(assigned.seat());
                        caps.onAssigned(assigned.seat());
                    }
                    taken.uncommitted = List.of();
                    send(server, taken.answer);
                }
            });
        }
    }

    private void send(Link server, DirectoryMessage message) {
        if (message.write(out).length() > Datagram.MAX_MESSAGE_BYTES) {
            env.counters().dropped("oversize_answer").increment(); // only to a batch that broke its own limit
        } else {
            server.send(out);
        }
    }
}
