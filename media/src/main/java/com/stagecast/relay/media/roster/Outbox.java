package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.DirectoryMessage.Batch;
import com.stagecast.relay.core.directory.DirectoryMessage.Committed;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings the directory's record of this server's claims into line with the claims. It queues the seats that differ
 * rather than their changes, so however long the directory is down, it holds no more than the seats that are taken now
 * and those that the directory last heard of.
 */
final class Outbox {
    private static final long HEARTBEAT_NS = 100 * Timing.MS;

    /** Long enough that an election does not send joins to other cells. */
    private static final long UNAVAILABLE_AFTER_NS = 2 * Timing.SECOND;

    /** A part-filled batch waits this long after the one before, which keeps a stampede to few datagrams. */
    private static final long BATCH_INTERVAL_NS = 5 * Timing.MS;

    private static final long RESEND_NS = 150 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Seats seats;

    /** With each, whether the directory was last told that it is claimed. Of any other seat it was told the truth. */
    private final SequencedMap<Seat, Boolean> changed = new LinkedHashMap<>();

    /** Those of them that were taken by ticket, and since when. Unlike a join, such a seat is in use before it is on record. */
    private final SequencedMap<Seat, Long> movedInNs = new LinkedHashMap<>();

    /** The earliest of those times in each unanswered batch that has any. */
    private final Map<Long, Long> movedInNsByBatch = new HashMap<>();

    private final Set<Seat.At> covers = new LinkedHashSet<>(); // since the last heartbeat
    private final Deque<Batch> unanswered = new ArrayDeque<>();
    private final Map<Long, List<Long>> earlyAnswers = new HashMap<>();
    private final Writer out = new Writer();
    private @Nullable Link leader;
    private long availableUntilNs;
    private int toldClaimed;
    private long nonce;
    private long tenure;
    private long lastNumber;

    /** The batch that completes the record, after a new tenure or an outage. */
    private long caughtUpAt = Long.MAX_VALUE;

    private long heartbeatAtNs;
    private long batchAtNs;
    private long resendAtNs;

    /** The claims, and who hears what the directory makes of them. */
    interface Seats {
        Iterable<Seat> all();

        Seat.Stake stake(Seat seat);

        /** See {@link Committed} for the verdict. */
        void onVerdict(Seat.Stake asked, long verdict);

        void onReplaced(Seat.At winner);

        void onContested(Seat.At bid);

        void onMoved(Seat.At seat);

        void onUnheld(Seat.At covered);

        /** Whoever moved to another server of the cell before this time is on record there. */
        void onAllRecorded(long upToNs);
    }

    Outbox(Env env, Mesh mesh, Seats seats) {
        this.env = env;
        this.mesh = mesh;
        this.seats = seats;
        nonce = env.random().nextLong();
    }

    boolean isAvailable() {
        return env.nowNs() < availableUntilNs;
    }

    void changed(Seat seat, boolean wasClaimed) {
        boolean told = changed.getOrDefault(seat, wasClaimed);
        if (seats.stake(seat).highest() == 0 && !told) {
            changed.remove(seat);
            movedInNs.remove(seat);
        } else {
            changed.put(seat, told);
        }
    }

    /** The seat that has just changed was taken by a ticket. */
    void onMovedIn(Seat seat) {
        movedInNs.putIfAbsent(seat, env.nowNs());
    }

    void onCover(Seat.At seat) {
        covers.add(seat);
    }

    void onMessage(Link from, DirectoryMessage message) {
        switch (message) {
            case DirectoryMessage.Leading(long recorded, long recordedUs) -> {
                onLeading(from, recorded);
                seats.onAllRecorded(from.clock().earliestLocalNs(recordedUs, env.nowNs()));
            }
            case DirectoryMessage.Opened opened
            when opened.nonce() == nonce && tenure == 0 -> {
                tenure = opened.tenure();
                availableUntilNs = env.nowNs() + UNAVAILABLE_AFTER_NS;
            }
            case Committed committed when committed.tenure() == tenure -> onCommitted(committed);
            case DirectoryMessage.Expired expired when expired.tenure() == tenure && tenure != 0 -> startOver();
            case DirectoryMessage.Replaced(List<Seat.At> winners) -> winners.forEach(seats::onReplaced);
            case DirectoryMessage.Contested(List<Seat.At> bids) -> bids.forEach(seats::onContested);
            case DirectoryMessage.Moved(List<Seat.At> moved) -> moved.forEach(seats::onMoved);
            case DirectoryMessage.Unheld(List<Seat.At> covered) -> covered.forEach(seats::onUnheld);
            default -> env.counters().dropped("stale_directory_message").increment();
        }
    }

    long onTick(long now, boolean fed) {
        if (tenure == 0 || !isAvailable()) {
            caughtUpAt = Long.MAX_VALUE;
        } else if (changed.isEmpty()) {
            caughtUpAt = Math.min(caughtUpAt, lastNumber);
        }
        if (now >= heartbeatAtNs) {
            heartbeatAtNs = now + HEARTBEAT_NS;
            boolean caughtUp = lastNumber - unanswered.size() >= caughtUpAt;
            new DirectoryMessage.Heartbeat(
                            Vitals.of(env, fed),
                            toldClaimed > 0 || !changed.isEmpty(),
                            caughtUp ? tenure : 0,
                            recordedNs(now) / 1000)
                    .write(out);
            mesh.links(Role.DIRECTORY).forEach(member -> member.send(out));
            DirectoryMessage.inParts(List.copyOf(covers)).forEach(part -> send(new DirectoryMessage.Covers(part)));
            covers.clear();
            env.counters().get("directory_available").set(isAvailable() ? 1 : 0);
            env.counters().get("directory_backlog").set(changed.size());
            env.counters().get("directory_claims").set(toldClaimed);
        }
        if (!unanswered.isEmpty() && now >= resendAtNs) {
            resendAtNs = now + RESEND_NS;
            unanswered.forEach(this::send);
        }
        if (now >= batchAtNs && maySend()) {
            batchAtNs = now + BATCH_INTERVAL_NS;
            while (maySend()) {
                sendNew(takeChanged());
            }
        }
        long next = Math.min(heartbeatAtNs, maySend() ? batchAtNs : Long.MAX_VALUE);
        return unanswered.isEmpty() ? next : Math.min(next, resendAtNs);
    }

    private long recordedNs(long now) {
        long unsentNs = movedInNs.isEmpty() ? now : movedInNs.firstEntry().getValue();
        return movedInNsByBatch.values().stream().reduce(unsentNs, Math::min);
    }

    private void onLeading(Link from, long recorded) {
        if (leader != from) {
            leader = from;
            resendAtNs = 0;
        }
        if (tenure == 0) {
            send(new DirectoryMessage.Open(nonce));
        } else if (recorded == tenure) {
            availableUntilNs = env.nowNs() + UNAVAILABLE_AFTER_NS;
        } else if (unanswered.isEmpty()) {
            sendNew(List.of()); // This may be a deposed leader's opinion, so have the log decide.
        }
    }

    /** Answers are taken in order, so one that overtakes another waits for it. */
    private void onCommitted(Committed answer) {
        if (answer.number() > lastNumber - unanswered.size() && answer.number() <= lastNumber) {
            earlyAnswers.put(answer.number(), answer.verdicts());
        }
        while (!unanswered.isEmpty()) {
            Batch batch = unanswered.getFirst();
            List<Long> verdicts = earlyAnswers.remove(batch.number());
            if (verdicts == null || verdicts.size() != batch.seats().size()) {
                return;
            }
            unanswered.removeFirst();
            movedInNsByBatch.remove(batch.number());
            resendAtNs = env.nowNs() + RESEND_NS;
            for (int i = 0; i < verdicts.size(); i++) {
                if (batch.seats().get(i).highest() != 0) {
                    seats.onVerdict(batch.seats().get(i), verdicts.get(i));
                }
            }
        }
    }

    /** The directory has given us up for dead, and forgotten our claims. */
    private void startOver() {
        env.counters().get("directory_tenures_lost_total").increment();
        tenure = 0;
        lastNumber = 0;
        caughtUpAt = Long.MAX_VALUE;
        nonce = env.random().nextLong();
        unanswered.clear();
        earlyAnswers.clear();
        toldClaimed = 0;
        changed.clear();
        movedInNs.clear();
        movedInNsByBatch.clear();
        seats.all().forEach(seat -> changed.put(seat, false));
        send(new DirectoryMessage.Open(nonce));
    }

    private boolean maySend() {
        return tenure != 0 && !changed.isEmpty() && unanswered.size() < DirectoryMessage.WINDOW;
    }

    private List<Seat.Stake> takeChanged() {
        List<Seat.Stake> taken = new ArrayList<>();
        int bytes = 0;
        while (!changed.isEmpty()) {
            Seat.Stake stake = seats.stake(changed.firstEntry().getKey());
            bytes += DirectoryMessage.bytesOf(stake);
            if (bytes > DirectoryMessage.MAX_SEAT_BYTES) {
                break;
            }
            boolean told = changed.pollFirstEntry().getValue();
            toldClaimed += (stake.highest() == 0 ? 0 : 1) - (told ? 1 : 0);
            taken.add(stake);
        }
        return taken;
    }

    private void sendNew(List<Seat.Stake> taken) {
        if (unanswered.isEmpty()) {
            resendAtNs = env.nowNs() + RESEND_NS;
        }
        unanswered.add(new Batch(tenure, ++lastNumber, taken));
        for (Seat.Stake stake : taken) {
            Long sinceNs = movedInNs.remove(stake.seat());
            if (sinceNs != null) {
                movedInNsByBatch.merge(lastNumber, sinceNs, Math::min);
            }
        }
        send(unanswered.getLast());
    }

    private void send(DirectoryMessage message) {
        if (leader != null) {
            leader.send(message.write(out));
        }
    }
}
