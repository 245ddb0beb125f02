package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.DirectoryMessage.Batch;
import com.stagecast.relay.core.directory.DirectoryMessage.Ruling;
import com.stagecast.relay.core.directory.DirectoryMessage.Verdict;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the directory's leader told of this server's claims. It queues the seats that differ rather than their changes, so however
 * long the directory is down, it holds no more than the seats that are taken now and those that the leader last heard of.
 */
final class Outbox {
    private static final long HEARTBEAT_NS = 100 * Timing.MS;

    /** Long enough that an election does not send joins to other cells. */
    private static final long UNAVAILABLE_AFTER_NS = 2 * Timing.SECOND;

    /** A part-filled batch waits this long after the one before, which keeps a stampede to few datagrams. */
    private static final long BATCH_INTERVAL_NS = 5 * Timing.MS;

    /** Batches are repeated after twice the time that the last answer took, and after twice as long again each time, within these bounds. */
    private static final long LEAST_RESEND_NS = 150 * Timing.MS;

    private static final long LONGEST_RESEND_NS = Budgets.COMMIT_WAIT_NS / 4;

    /**
     * Take-ups fill what room is left in other batches, and get batches of their own only while fewer than these are unanswered. So
     * a join finds little of their work ahead of it at the leader, however many of them wait.
     */
    private static final int TAKE_UPS_WINDOW = 8;

    /** The same for hands, of which a whole cell's may move at once. */
    private static final int HANDS_WINDOW = 2;
    /** About one batch. */
    private static final int OFFERED_AGAIN = 25;

    private final Env env;
    private final Mesh mesh;
    private final ClaimTable claims;
    private final String cell;
    private final TicketChecks checks;
    private final Hearer hearer;

    /** With each, whether the leader was last told that it is claimed. */
    private final SequencedMap<Seat, Boolean> changed = new LinkedHashMap<>();

    /** The seats that are yet to be reported under a new lease. Changes go first, so that no join waits for these. */
    private final SequencedSet<Seat> unreported = new LinkedHashSet<>();

    private final TakeUps takeUps = new TakeUps();
    /** Seats whose hands have moved. They are sent as take-ups are, but after those, and for as long as it takes. */
    private final SequencedSet<Seat> hands = new LinkedHashSet<>();

    private final Consumer<DirectoryMessage> toLeader = this::send; // made once, since a tick must not allocate

    /** The changed seats that were taken by ticket, and since when. Unlike a join, such a seat is in use before it is on record. */
    private final SequencedMap<Seat, Long> movedInNs = new LinkedHashMap<>();

    /** Seats that are in use, and that a full directory has turned down. Each heartbeat offers a few of them again. */
    private final SequencedSet<Seat> unlisted = new LinkedHashSet<>();
    /** Seats on which the leader has yet to rule. */
    private final Set<Seat> pending = new LinkedHashSet<>();

    /** Joins whose earlier seat a new leader has not found. They are put to it again once it has every server's seats. */
    private final Set<Seat> tooEarly = new LinkedHashSet<>();

    private final Set<Seat.At> covers = new LinkedHashSet<>(); // since the last heartbeat
    private final SequencedMap<Long, Sent> unanswered = new LinkedHashMap<>();
    private final Writer out = new Writer();
    private List<Integer> partners = List.of();
    private @Nullable Link leader;
    private long availableUntilNs;
    private List<Long> fullRooms = List.of();
    private long fullUntilNs;
    private long nonce;
    private long lease;
    private long lastNumber;

    /** The batch that completes the record, after a new lease or an outage. */
    private long caughtUpAt = Long.MAX_VALUE;

    /** The last batch that was sent before the leader was known to have every server's seats. */
    private long lastEarlyBatch = Long.MAX_VALUE;

    private boolean saidCaughtUp;
    private long heartbeatAtNs;
    private long batchAtNs;
    private long resendAtNs;
    private long resendNs = LEAST_RESEND_NS;
    private long received; // the last batch that the leader has said it has

    /** Hears what the leader makes of the claims. */
    interface Hearer {
        /** The seats whose joins wait for a verdict. */
        List<Seat> joining();

        /** It is early if the leader may have lacked some servers' seats. */
        void onVerdict(Seat.Report report, Verdict verdict, boolean isEarly);

        void onReplaced(Seat.At winner);

        void onContested(Seat.At join);

        void onMoved(Seat.At seat);

        void onGivenAway(Seat.At seat);

        void onUnheld(Seat.At covered);

        /** Whoever moved to another server of the cell before this time is on record there. */
        void onAllRecorded(long upToNs);
    }

    /** @param movedInNs when the first of its seats was taken by ticket, if any was */
    private record Sent(Batch batch, long sentNs, long movedInNs) {}

    Outbox(Env env, Mesh mesh, String cell, ClaimTable claims, Hearer hearer) {
        this.env = env;
        this.mesh = mesh;
        this.claims = claims;
        this.cell = cell;
        this.hearer = hearer;
        nonce = env.random().nextLong();
        checks = new TicketChecks(nonce >>> 24);
    }

    boolean isAvailable() {
        return env.nowNs() < availableUntilNs;
    }

    void changed(Seat seat, boolean wasClaimed) {
        boolean told = !unreported.remove(seat) && changed.getOrDefault(seat, wasClaimed);
        boolean isFree = claims.highestGeneration(seat) == 0;
        if (isFree) {
            pending.remove(seat);
            tooEarly.remove(seat);
            unlisted.remove(seat);
            hands.remove(seat);
        }
        if (isFree && !told) {
            changed.remove(seat);
            movedInNs.remove(seat);
        } else {
            changed.put(seat, told);
        }
    }

    void askAgainWhenAllSeatsAreKnown(Seat seat) {
        tooEarly.add(seat);
    }

    void onTakenUp(Seat seat) {
        takeUps.add(seat, env.nowNs());
    }

    void onHand(Seat seat) {
        hands.add(seat);
    }

    /** The seat that has just changed was taken by a ticket. */
    void onMovedIn(Seat seat) {
        movedInNs.putIfAbsent(seat, env.nowNs());
    }

    void setPartners(Set<String> servers) {
        partners = servers.stream()
                .limit(DirectoryMessage.Heartbeat.MAX_PARTNERS)
                .map(DirectoryMessage.Heartbeat::tagOf)
                .toList();
    }

    void check(Seat seat, Consumer<Boolean> isHeld) {
        if (isAvailable()) {
            checks.add(seat, env.nowNs(), isHeld);
        } else {
            isHeld.accept(false);
        }
    }

    boolean isFull(long room) {
        return env.nowNs() < fullUntilNs && fullRooms.contains(room);
    }

    void onCover(Seat.At seat) {
        covers.add(seat);
    }

    void onMessage(Link from, DirectoryMessage message) {
        switch (message) {
            case DirectoryMessage.Leading leading -> onLeading(from, leading);
            case DirectoryMessage.Opened opened
            when opened.nonce() == nonce -> {
                startOver(opened.lease());
                follow(from);
            }
            case DirectoryMessage.Recorded answer when answer.lease() == lease -> onRecorded(answer);
            case DirectoryMessage.Replaced(List<Seat.At> winners)
            when from == leader -> winners.forEach(hearer::onReplaced);
            case DirectoryMessage.Contested(List<Seat.At> joins)
            when from == leader -> joins.forEach(hearer::onContested);
            case DirectoryMessage.Moved(List<Seat.At> moved) when from == leader -> moved.forEach(hearer::onMoved);
            case DirectoryMessage.GivenAway(List<Seat.At> lost)
            when from == leader -> lost.forEach(hearer::onGivenAway);
            case DirectoryMessage.Unheld(List<Seat.At> covered) -> covered.forEach(hearer::onUnheld);
            case DirectoryMessage.Checked answer when from == leader -> checks.onAnswer(answer);
            case DirectoryMessage.Full(List<Long> rooms)
            when from == leader -> {
                fullRooms = rooms;
                fullUntilNs = env.nowNs() + 3 * HEARTBEAT_NS;
            }
            default -> env.counters().dropped("stale_directory_message").increment();
        }
    }

    long onTick(long now, boolean fed) {
        if (lease != 0 && !isAvailable() && claims.size() == 0) {
            startOver(
                    0); // With no lease it can seat nobody, so a leader that cannot reach it need not doubt its lists.
        }
        if (!unanswered.isEmpty() && now >= resendAtNs) {
            resendNs = Math.min(LONGEST_RESEND_NS, 2 * resendNs);
            resendAtNs = now + resendNs;
            unanswered.values().stream().limit(DirectoryMessage.WINDOW).forEach(sent -> send(sent.batch()));
        }
        while (takeUps.isOverdue(now)) {
            changed(takeUps.removeOldest(), true);
        }
        if (now >= batchAtNs && maySend()) {
            batchAtNs = now + BATCH_INTERVAL_NS;
            while (maySend()) {
                sendNew(takeReports());
            }
        }
        if (!isAvailable()) {
            caughtUpAt = Long.MAX_VALUE;
        } else if (!hasNews()) {
            caughtUpAt = Math.min(caughtUpAt, lastNumber);
        }
        if (now >= heartbeatAtNs || (isCaughtUp() && !saidCaughtUp)) {
            beat(now, fed);
        }
        long next = Math.min(heartbeatAtNs, maySend() ? batchAtNs : Long.MAX_VALUE);
        next = Math.min(next, checks.onTick(now, toLeader));
        return unanswered.isEmpty() ? next : Math.min(next, resendAtNs);
    }

    private void beat(long now, boolean fed) {
        heartbeatAtNs = now + HEARTBEAT_NS;
        saidCaughtUp = isCaughtUp();
        new DirectoryMessage.Heartbeat(
                        Vitals.of(env, fed, mesh.keys().current().serial()),
                        claims.size(),
                        lease,
                        saidCaughtUp,
                        !unlisted.isEmpty(),
                        recordedNs(now) / 1000,
                        partners)
                .write(out);
        mesh.links(Role.DIRECTORY).forEach(member -> member.send(out));
        DirectoryMessage.inParts(List.copyOf(covers), Seat.At::seat)
                .forEach(part -> send(new DirectoryMessage.Covers(part)));
        covers.clear();
        unlisted.stream().limit(OFFERED_AGAIN).forEach(seat -> changed.putIfAbsent(seat, true));
        env.counters().get("directory_available").set(isAvailable() ? 1 : 0);
        env.counters().get("directory_backlog").set(changed.size() + unreported.size() + takeUps.size() + hands.size());
        env.counters().get("directory_claims").set(claims.size());
    }

    private long recordedNs(long now) {
        long unsentNs = movedInNs.isEmpty() ? now : movedInNs.firstEntry().getValue();
        return unanswered.values().stream().mapToLong(Sent::movedInNs).reduce(unsentNs, Math::min);
    }

    private void onLeading(Link from, DirectoryMessage.Leading leading) {
        if (lease != 0 && leading.lease() == lease) {
            follow(from);
            received = Math.max(received, leading.received());
            pending.forEach(seat -> changed.putIfAbsent(seat, true));
            pending.clear();
            if (leading.knowsSeats()) {
                lastEarlyBatch = Math.min(lastEarlyBatch, lastNumber);
                tooEarly.forEach(seat -> changed.putIfAbsent(seat, true));
                tooEarly.clear();
            }
            hearer.onAllRecorded(from.clock().earliestLocalNs(leading.recordedUs(), env.nowNs()));
        } else {
            // The sender may be a deposed leader, so the present lease is kept until another is granted.
            from.send(new DirectoryMessage.Open(nonce, lease).write(out));
        }
    }

    private void follow(Link from) {
        leader = from;
        availableUntilNs = env.nowNs() + UNAVAILABLE_AFTER_NS;
    }

    /** Answers are taken in any order, so a batch that needs no commit does not wait for one that does. */
    private void onRecorded(DirectoryMessage.Recorded answer) {
        Sent sent = unanswered.get(answer.number());
        if (sent == null || sent.batch().seats().size() != answer.verdicts().size()) {
            return;
        }
        if (answer.number() == firstUnanswered()) {
            resendNs = Math.clamp(2 * (env.nowNs() - sent.sentNs()), LEAST_RESEND_NS, LONGEST_RESEND_NS);
            resendAtNs = env.nowNs() + resendNs;
        }
        unanswered.remove(answer.number());
        for (int i = 0; i < answer.verdicts().size(); i++) {
            Seat.Report report = sent.batch().seats().get(i);
            if (report.highest() != 0) {
                note(report.seat(), answer.verdicts().get(i).ruling());
                hearer.onVerdict(report, answer.verdicts().get(i), answer.number() <= lastEarlyBatch);
            }
        }
    }

    private void note(Seat seat, Ruling ruling) {
        if (ruling == Ruling.PENDING) {
            pending.add(seat);
        }
        if (ruling != Ruling.REFUSED) {
            unlisted.remove(seat);
        } else if (claims.on(seat).stream().anyMatch(claim -> claim.state == Claim.State.HELD)) {
            unlisted.add(seat);
        }
    }

    /** The leader has no claims under a new lease. */
    private void startOver(long newLease) {
        lease = newLease;
        nonce = env.random().nextLong();
        lastNumber = 0;
        received = 0;
        resendNs = LEAST_RESEND_NS;
        caughtUpAt = Long.MAX_VALUE;
        heartbeatAtNs = 0;
        unanswered.clear();
        movedInNs.clear();
        changed.clear();
        pending.clear();
        tooEarly.clear();
        lastEarlyBatch = Long.MAX_VALUE;
        takeUps.clear();
        hands.clear();
        unreported.clear();
        unreported.addAll(claims.seats());
        hearer.joining().forEach(seat -> changed(seat, false));
    }

    private long firstUnanswered() {
        return unanswered.isEmpty() ? lastNumber + 1 : unanswered.firstEntry().getKey();
    }

    boolean isCaughtUp() {
        return firstUnanswered() > caughtUpAt;
    }

    private boolean hasNews() {
        return !changed.isEmpty() || !unreported.isEmpty();
    }

    private boolean maySend() {
        long answered = firstUnanswered() - 1;
        return lease != 0
                && (hasNews()
                        || unanswered.size()
                                < (takeUps.size() > 0 ? TAKE_UPS_WINDOW : hands.isEmpty() ? 0 : HANDS_WINDOW))
                && lastNumber < Math.max(answered, received) + DirectoryMessage.WINDOW
                && lastNumber < answered + DirectoryMessage.MOST_UNANSWERED;
    }

    private List<Seat.Report> takeReports() {
        List<Seat.Report> taken = new ArrayList<>();
        int bytes = 0;
        while (true) {
            SequencedSet<Seat> queue = changed.isEmpty() ? unreported : changed.sequencedKeySet();
            queue = queue.isEmpty() && takeUps.size() == 0 ? hands : queue;
            Seat seat = queue.isEmpty() ? takeUps.oldest() : queue.getFirst();
            if (seat == null) {
                break;
            }
            Seat.Report report = claims.report(seat, Seat.Cap.of(mesh.catalog(), seat.room(), cell));
            bytes += DirectoryMessage.bytesOf(report);
            if (bytes > DirectoryMessage.MAX_SEAT_BYTES) {
                break;
            }
            var _ = queue.isEmpty() ? takeUps.removeOldest() : queue.removeFirst();
            taken.add(report);
            hands.remove(seat);
        }
        return taken;
    }

    private void sendNew(List<Seat.Report> reports) {
        if (unanswered.isEmpty()) {
            resendAtNs = env.nowNs() + resendNs;
        }
        long firstMovedInNs = Long.MAX_VALUE;
        for (Seat.Report report : reports) {
            Long sinceNs = movedInNs.remove(report.seat());
            if (sinceNs != null) {
                firstMovedInNs = Math.min(firstMovedInNs, sinceNs);
            }
        }
        Batch batch = new Batch(lease, ++lastNumber, reports);
        unanswered.put(lastNumber, new Sent(batch, env.nowNs(), firstMovedInNs));
        send(batch);
    }

    private void send(DirectoryMessage message) {
        if (leader != null) {
            leader.send(message.write(out));
        }
    }
}
