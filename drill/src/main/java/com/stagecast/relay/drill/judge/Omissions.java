package com.stagecast.relay.drill.judge;

import static com.stagecast.relay.protocol.message.RoomMessage.LIFE_NS;

import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.MessageStamp.Author;
import com.stagecast.relay.drill.record.MessageTally;
import com.stagecast.relay.drill.record.MessageTally.Sent;
import com.stagecast.relay.drill.record.Stay;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Judges the messages that one {@link Stay} lacks: whether it was promised them, and whether it was told that it missed them. */
final class Omissions {
    /** With no fault, a message has reached every server by then. */
    private static final long SPREADS_NS = Timing.SECOND;
    /** And every listener, even one whose link lost it and the next notice of it. */
    private static final long REPAIRED_NS = 3 * Timing.SECOND;
    /** With no fault, a listener has been told by then of one that it could not get. */
    private static final long REPORTED_NS = LIFE_NS + 2 * Timing.SECOND;

    private final Evidence evidence;
    private final MessageTally.Alike alike;
    private final Stay stay;
    private final Map<String, Account> accounts = new TreeMap<>();

    /** What a listener must and may have been told of one {@link Author#term}. */
    private static final class Account {
        final List<Sent> least = new ArrayList<>();
        long most;
    }

    Omissions(Evidence evidence, MessageTally.Alike alike) {
        this.evidence = evidence;
        this.alike = alike;
        stay = alike.stay();
    }

    void judge(Map<Author, SortedMap<Integer, Sent>> sentInRoom) {
        stay.missed().keySet().forEach(this::account);
        sentInRoom.forEach((author, log) -> {
            List<Stay.Run> runs = stay.runs().stream()
                    .filter(run -> run.author().equals(author))
                    .toList();
            List<Sent> accepted =
                    log.values().stream().filter(sent -> !sent.refused()).toList();
            judgeStream(accepted, runs);
            // A speaker's message has its number before it is refused for the loss of the floor.
            account(author.term()).most += log.values().stream()
                    .filter(sent -> sent.refused() && !author.isBackend() && !staysOnAir(sent, sent.answeredNs()))
                    .count();
            judgeRetained(
                    accepted.stream().filter(sent -> sent.stamp().retained()).toList(), runs);
        });
        accounts.forEach(this::judgeReports);
    }

    private Account account(String term) {
        return accounts.computeIfAbsent(term, _ -> new Account());
    }

    private static boolean got(List<Stay.Run> runs, Sent sent) {
        return runs.stream()
                .anyMatch(run -> run.has(sent.stamp().author(), sent.stamp().serial()));
    }

    private void judgeStream(List<Sent> accepted, List<Stay.Run> runs) {
        int lastGot = runs.isEmpty() ? -1 : runs.getLast().last();
        for (Sent sent : accepted) {
            long sentNs = sent.stamp().sentNs();
            if (sent.answeredNs() < stay.startedNs() - LIFE_NS || got(runs, sent)) {
                continue;
            }
            Account account = account(sent.stamp().author().term());
            account.most += sentNs < stay.toNs() + SPREADS_NS && !hadSpread(sent, stay.startedNs()) ? 1 : 0;
            if (sentNs < Math.max(stay.fromNs(), evidence.tally.levelRaisedNs)
                    || sent.answeredNs() == MessageTally.NEVER) {
                continue;
            }
            boolean wasPassedOver = sent.stamp().serial() < lastGot;
            if (wasPassedOver || hadTimeToBeReported(sent)) {
                account.least.add(sent);
            }
            if ((wasPassedOver || isOverdue(sent)) && !isExcused(sent, sent.answeredNs() + LIFE_NS)) {
                count(Key.MESSAGES_MISSED, 1, sentNs, "never got " + describe(sent));
            }
        }
    }

    private void judgeReports(String term, Account account) {
        long told = stay.missed().getOrDefault(term, 0L);
        if (told < account.least.size()) {
            Sent first = account.least.getFirst();
            String what =
                    "lacked %d from %s on, and was told of %d".formatted(account.least.size(), describe(first), told);
            count(
                    Key.MESSAGES_MISREPORTED,
                    account.least.size() - told,
                    first.stamp().sentNs(),
                    what);
        } else if (told > account.most) {
            String what = "was told that it had missed %d of %s, but lacked %d since it joined at %.2f s"
                    .formatted(told, term, account.most, stay.fromNs() / 1e9);
            count(Key.MESSAGES_MISREPORTED, told - account.most, stay.toNs(), what);
        }
    }

    /** A listener who joins must get the last value that had spread by then or a later one, and none from before that. */
    private void judgeRetained(List<Sent> values, List<Stay.Run> runs) {
        int last = values.size() - 1;
        while (last >= 0 && !hadSpread(values.get(last), stay.startedNs())) {
            last--;
        }
        if (last < 0) {
            return;
        }
        Sent due = values.get(last);
        values.subList(0, last).stream()
                .filter(older -> got(runs, older))
                .forEach(older -> count(
                        Key.WRONG_RETAINED,
                        1,
                        stay.fromNs(),
                        "got %s in place of %d"
                                .formatted(describe(older), due.stamp().serial())));
        long byNs = stay.fromNs() + REPAIRED_NS;
        boolean wasOwed = byNs <= stay.toNs()
                && evidence.programme.faultyNs(stay.startedNs(), byNs) == 0
                && !stay.wasStalled(stay.startedNs(), byNs)
                && !stay.didHostStall(stay.startedNs(), byNs)
                && staysOnAir(due, byNs);
        if (wasOwed && values.subList(last, values.size()).stream().noneMatch(value -> got(runs, value))) {
            count(Key.WRONG_RETAINED, 1, stay.fromNs(), "joined, and never got the retained " + describe(due));
        }
    }

    /** Whether every server must have had it by then. */
    private boolean hadSpread(Sent sent, long timeNs) {
        return sent.answeredNs() <= timeNs - SPREADS_NS
                && evidence.programme.faultyNs(timeNs - SPREADS_NS, timeNs) == 0
                && staysOnAir(sent, sent.answeredNs() + SPREADS_NS);
    }

    /** A speaker's message is given the time that faults take, and goes with its grant if that ends meanwhile. */
    private boolean isOverdue(Sent sent) {
        long faultyNs = evidence.programme.faultyNs(sent.stamp().sentNs(), sent.answeredNs() + LIFE_NS);
        long dueNs = sent.answeredNs() + (faultyNs == 0 ? REPAIRED_NS : LIFE_NS + SPREADS_NS);
        return dueNs <= stay.toNs() && staysOnAir(sent, dueNs);
    }

    private boolean hadTimeToBeReported(Sent sent) {
        long sinceNs = stay.toNs() - REPORTED_NS;
        return sent.answeredNs() <= sinceNs
                && evidence.programme.faultyNs(sinceNs, stay.toNs()) == 0
                && !stay.wasStalled(sinceNs, stay.toNs())
                && !stay.didHostStall(sinceNs, stay.toNs())
                && staysOnAir(sent, stay.toNs());
    }

    private boolean staysOnAir(Sent sent, long untilNs) {
        return sent.owed()
                && (sent.stamp().author().isBackend()
                        || evidence.isOnAir(stay.room(), sent.stamp().sentNs(), untilNs));
    }

    /** No message is promised through the listener's own stall, the loss of its cell, or that of the registry's majority.
     * As with frames, a stall of the drill's host excuses only those that were on their way during it.
     */
    private boolean isExcused(Sent sent, long untilNs) {
        long sinceNs = sent.stamp().sentNs() - LIFE_NS;
        return stay.wasStalled(sinceNs, untilNs)
                || stay.didHostStall(sent.stamp().sentNs(), sent.stamp().sentNs() + Timing.MAX_AGE_NS)
                || !staysOnAir(sent, sent.answeredNs())
                || evidence.incidents.stream()
                        .filter(incident -> incident.overlaps(sinceNs, untilNs))
                        .anyMatch(incident -> excuses(incident, sent));
    }

    private boolean excuses(Incident incident, Sent sent) {
        return (incident.noControl() && sent.stamp().author().isBackend())
                || incident.failedCells().stream().anyMatch(stay.cells()::contains);
    }

    private static String describe(Sent sent) {
        return "message %d of %s"
                .formatted(sent.stamp().serial(), sent.stamp().author().term());
    }

    private void count(Key key, long each, long atNs, String what) {
        String others = alike.listeners() == 1 ? "" : ", like " + (alike.listeners() - 1) + " more,";
        evidence.tally.count(key, each * alike.listeners(), atNs, alike.witness() + others + " " + what);
    }
}
