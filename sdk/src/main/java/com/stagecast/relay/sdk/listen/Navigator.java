package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Voucher;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Decides which servers a listener uses. {@link Failover} chooses between the server and the standby, {@link Backups} keeps
 * a standby at hand, and {@link Search} is set to work when none of those is heard.
 */
final class Navigator {
    private static final long MOVE_FOR_NS = 5 * Timing.SECOND;
    private static final long LOOK_AGAIN_NS = 50 * Timing.MS;

    /** Bounds the delay of work that sets no timer, such as renewing a receipt. */
    private static final long LONGEST_CALM_NS = 500 * Timing.MS;

    private final Gate gate;
    private final Lines lines;
    private final Search search;
    private final Status status;
    private final Warnings warnings = new Warnings();
    private final DeferredAdvice deferred = new DeferredAdvice();
    private final Failover failover;
    private long silentSinceNs;
    private long leaveCellUntilNs;
    private long moveUntilNs;
    private long calmUntilNs; // till then, only the server's silence needs a look
    private boolean leavingCell;

    Navigator(Gate gate, Lines lines, Search search, Status status) {
        this.gate = gate;
        this.lines = lines;
        this.search = search;
        this.status = status;
        failover = new Failover(gate.jam);
    }

    /** Whether neither the server nor the standby was heard at the last look. */
    boolean isSilent() {
        return silentSinceNs != 0;
    }

    /** The standby or the spare has answered a ping after this long. */
    void onBackupAnswer(long delayNs, long nowNs) {
        if (silentSinceNs != 0 && gate.jam.settling.isOn(nowNs)) {
            gate.jam.settling.onBackupAnswer(delayNs);
        }
    }

    /**
     * When the next look is needed, now that this line's audio has come. A promise that was kept needs none, so a calm
     * listener does not wake between its datagrams.
     */
    long dueAfterAudioNs(Line line, long dueNs, long nowNs) {
        if (dueNs == 0 || !isUsual(line, nowNs)) {
            return 0;
        }
        long silenceNs = Math.min(line.heard.knockAtNs(), line.heard.lastChanceNs());
        Line standby = lines.standby();
        long catchUpNs = standby == null ? Long.MAX_VALUE : gate.catchUp.dueNs(line, standby);
        long calmNs = gate.handoffSilentSinceNs() == Long.MAX_VALUE ? Math.min(calmUntilNs, silenceNs) : 0;
        return Math.min(Math.max(dueNs, calmNs), Math.min(catchUpNs, line.heard.dueNs(nowNs)));
    }

    /** Whether this line's audio changes nothing. */
    private boolean isUsual(Line line, long nowNs) {
        return line == lines.server()
                && silentSinceNs == 0
                && status.state() == ListenerState.LISTENING
                && failover.state() == Failover.State.TRUSTING
                && line.heard.isSound(nowNs)
                && gate.isWhole(nowNs)
                && !lines.hasNews();
    }

    void onWelcome(Line line, Reply.Welcome welcome, long nowNs) {
        Reply.Joined joined = welcome.joined();
        if (line == search.line()) {
            search.onWelcome(line, joined);
        }
        if (joined == null) {
            Line server = lines.server();
            if (server != null && server.server().equals(line.server())) {
                lines.drop(server); // a server keeps only the newer session, which must take the seat at once
            }
            lines.backups.add(line, false, nowNs);
        } else {
            gate.jam.settling.onJoined(Math.min(search.answerNs(), line.rttNs()), nowNs);
            gate.jam.settling.onDelay(line.clock.bestRttNs(), nowNs);
            sit(line, joined.generation(), nowNs);
            deferred.onJoined(line, nowNs);
            onAdvice(welcome.advice(), nowNs);
        }
    }

    void onAdvice(Reply.Advice advice, long nowNs) {
        if (deferred.keeps(advice)) {
            return;
        }
        Line newest = lines.backups.newest();
        Reply.Neighbour named = advice.standby();
        lines.backups.onSpareNamed(advice.spare());
        if (named == null || (silentSinceNs != 0 && lines.backups.isTryingSpare())) {
            return;
        }
        // Advice that was sent twice must not break off the handshake that it started.
        if (newest == null || !newest.server().equals(named.name()) || nowNs - newest.dialedNs > Timing.SECOND) {
            dial(named, false, nowNs);
        }
    }

    /** A new address explains the server's silence. So it is given time for its proof, and is asked for what was missed. */
    void onChallenge(Line line, Reply.Challenge challenge, long nowNs) {
        Line server = lines.server();
        line.heard.onNewAddress();
        if (server != null && (line == server || !line.isUnasked() || !line.heard.isSound(nowNs - Timing.MAX_AGE_NS))) {
            int trips = line == server ? 1 : 2;
            server.heard.excuseUntil(nowNs + trips * server.rttNs() + Failover.TRIAL_NS / 4, nowNs);
        }
        line.send(new Request.Proof(challenge.nonce(), server == null || line == server ? gate.mark() : Mark.NONE));
        lines.onNewAddress(line);
    }

    void startMove(boolean leaveCell, long nowNs) {
        leavingCell = leaveCell || (leavingCell && nowNs < Math.min(moveUntilNs, leaveCellUntilNs));
        moveUntilNs = nowNs + MOVE_FOR_NS;
        leaveCellUntilNs = leaveCell ? moveUntilNs : leaveCellUntilNs;
    }

    /** Looks at every line, acts on what it finds, and returns when to call again. */
    long onTick(long nowNs) {
        if (nowNs < moveUntilNs || nowNs >= deferred.dueNs(lines.server())) {
            onAdvice(deferred.release(), nowNs);
        }
        return Math.min(look(nowNs), deferred.dueNs(lines.server()));
    }

    private long look(long nowNs) {
        calmUntilNs = 0;
        boolean moving = nowNs < moveUntilNs;
        long quietUntilNs = lines.server() == null || moving ? 0 : gate.jam.settling.quietUntilNs(lines.server());
        if (nowNs < quietUntilNs) {
            return Math.min(quietUntilNs, settle(nowNs));
        }
        long spareNs = tendBackups(nowNs);
        long pingNs = lines.onTick(nowNs);
        long nextNs = Math.min(spareNs, pingNs);
        Line lapsed = lines.takeLapsed();
        if (lapsed != null
                && dial(new Reply.Neighbour(lapsed.server(), lapsed.address, Voucher.none()), false, nowNs)) {
            gate.jam.onOutage(nowNs);
            return nowNs;
        }
        Line server = lines.server();
        Line standby = lines.standby();
        Seating seating = status.seating();
        nextNs = Math.min(nextNs, weigh(server, standby, moving && !leavingCell, nowNs));
        if (failover.state() == Failover.State.MOVING && standby != null && seating != null) {
            sit(standby, seating.generation(), nowNs);
            return nowNs;
        }
        nextNs = Math.min(nextNs, repair(nowNs));
        if (lines.takeTicketIgnored()) {
            search.credentials.renewSoon();
        }
        search.credentials.tend(server, standby, nowNs);

        boolean hears = hears(server, nowNs) || hears(standby, nowNs);
        silentSinceNs = hears ? 0 : silentSinceNs == 0 ? nowNs : silentSinceNs;
        long searchNs = tendSearch(server, standby, moving, nowNs);
        nextNs = Math.min(nextNs, searchNs);
        report(server, hears, nowNs);
        if (hears && !moving && standby != null && isAtRest(standby, nowNs)) {
            calmUntilNs = Math.min(nowNs + LONGEST_CALM_NS, Math.min(pingNs, searchNs));
        }
        return seating != null && (moving || !hears) ? Math.min(nextNs, nowNs + LOOK_AGAIN_NS) : nextNs;
    }

    /** Whether nothing is awaited from the standby or about to replace it, and it is too near to need warnings. */
    private boolean isAtRest(Line standby, long nowNs) {
        return !standby.owesAnswer(nowNs)
                && standby.heard.dueNs(nowNs) == Long.MAX_VALUE
                && !Warnings.isFar(standby)
                && lines.backups.next() == null
                && deferred.dueNs(lines.server()) == Long.MAX_VALUE;
    }

    /** Only keeps the sessions that there are. */
    private long settle(long nowNs) {
        Line server = lines.server();
        Line standby = lines.standby();
        boolean hears = hears(server, nowNs) || hears(standby, nowNs);
        if (server != null && !hears) {
            server.readClockAgain(nowNs); // it was read through the queue, which makes frames look older
        }
        long nextNs = Long.MAX_VALUE;
        if (hears) {
            gate.jam.settling.onHearing();
        } else if (server != null && standby != null) {
            nextNs = soundOutBackups(server, standby, nowNs);
        }
        nextNs = Math.min(nextNs, Math.min(lines.onTick(nowNs), gate.repair(null, null, nowNs)));
        silentSinceNs = hears ? 0 : silentSinceNs == 0 ? nowNs : silentSinceNs;
        search.pursue(Search.Goal.NONE, null, false, nowNs);
        nextNs = Math.min(nextNs, search.onTick(nowNs));
        report(lines.server(), hears, nowNs);
        return nextNs;
    }

    /**
     * Finds out whether any way is quicker than the server's, and asks for no audio. The standby may have a queue of its own, so the
     * spare is asked too if that does not answer promptly. Returns when to call again.
     */
    private long soundOutBackups(Line server, Line standby, long nowNs) {
        if (standby.keys() != null && gate.jam.settling.tryAskStandby()) {
            standby.pingSoon();
        }
        if (!lines.backups.hasThird(server)) {
            return Long.MAX_VALUE;
        }
        long leftNs = gate.jam.settling.promptNs() - standby.unansweredNs(nowNs);
        if (leftNs > 0) {
            return nowNs + leftNs;
        }
        dial(lines.backups.trySpare(nowNs), server.server(), true, nowNs);
        return Long.MAX_VALUE;
    }

    private void report(@Nullable Line server, boolean hears, long nowNs) {
        if (hears) {
            search.onSound();
        }
        if (gate.getsOnlyLateFrames(nowNs) && (hears || answers(server, nowNs))) {
            status.onTooLate();
        } else if (hears) {
            status.onHearing();
        } else {
            status.onSilence(server, nowNs - silentSinceNs, nowNs);
        }
    }

    private long tendSearch(@Nullable Line server, @Nullable Line standby, boolean moving, long nowNs) {
        // Dialling our own server ends our seat there. That finds a restarted one, but overload explains a busy one's
        // silence.
        Line inHand = server == null ? standby : server.answers(nowNs) || server.heard.wasBusy() ? server : null;
        Search.Goal goal = goal(moving, nowNs);
        if (goal != Search.Goal.NONE) {
            search.distrust(lines.addresses());
        }
        boolean answers = inHand != null && (server == null || server.answers(nowNs) || gate.jam.isOverload(nowNs));
        search.pursue(goal, inHand == null ? null : inHand.address, answers, nowNs);
        return search.onTick(nowNs);
    }

    private void sit(Line line, long generation, long nowNs) {
        Seating before = status.seating();
        boolean newCell = before == null || !before.cell().equals(line.cell());
        moveUntilNs = leavingCell && !newCell ? moveUntilNs : 0;
        silentSinceNs = nowNs;
        lines.sit(line, nowNs);
        failover.reset();
        status.onSeated(new Seating(line.server(), line.cell(), generation));
    }

    /** Dials a standby for the server. Without one, the standby is to play at once. */
    private boolean dial(Reply.@Nullable Neighbour standby, boolean isSpare, long nowNs) {
        Line server = lines.server();
        String behind = server == null
                ? ""
                : isSpare ? lines.backups.behindForSpare(server, gate.isJammed(), nowNs) : server.server();
        return dial(standby, behind, isSpare, nowNs);
    }

    private boolean dial(Reply.@Nullable Neighbour standby, String behind, boolean isSpare, long nowNs) {
        Line server = lines.server();
        Line dialled = standby == null ? null : search.dial(standby, behind, server == null ? 0 : server.rttNs());
        if (dialled != null) {
            lines.backups.add(dialled, isSpare, nowNs);
        }
        return dialled != null;
    }

    /** Returns when the spare is next to be dialled. */
    private long tendBackups(long nowNs) {
        Line server = lines.server();
        Backups backups = lines.backups;
        // A search may be dialling the same server, which keeps one session.
        if (server != null && !search.isDialling() && nowNs >= spareAtNs(server, nowNs)) {
            dial(backups.trySpare(nowNs), true, nowNs);
        }
        Line before = backups.standby();
        backups.settle(server, nowNs);
        if (server != null && backups.standby() != before && !backups.hasSpare()) {
            server.pingSoon();
        }
        return server == null || search.isDialling() ? Long.MAX_VALUE : spareAtNs(server, nowNs);
    }

    /** While answers come too late to help, a handshake is worth its cost only once the server has fallen silent. */
    private long spareAtNs(Line server, long nowNs) {
        long atNs = lines.backups.spareAtNs(server);
        return gate.jam.ration.waitNs(nowNs) == 0 ? atNs : Math.max(atNs, server.heardNs() + Settling.SERVER_SILENT_NS);
    }

    /** Runs the failover, and returns when a promise next falls due. */
    private long weigh(@Nullable Line server, @Nullable Line standby, boolean moving, long nowNs) {
        long dueNs = Math.min(promiseDueNs(server, nowNs), promiseDueNs(standby, nowNs));
        boolean covered = standby != null && standby.heard.isSound(nowNs);
        if (server != null && !covered) {
            dueNs = Math.min(dueNs, server.knock(nowNs));
        }
        if (server != null && !covered && nowNs >= server.heard.promisedByNs()) {
            server.onSilence(Failover.TRIAL_NS);
            dueNs = Math.min(dueNs, server.onTick());
        }
        if (standby == null || !standby.hasSaidHello()) {
            failover.reset();
            return dueNs;
        }
        Reception cover = standby.heard;
        if (server != null
                && server.heard.isLosing()
                && server.heard.isPlaying(nowNs)
                && failover.state() != Failover.State.TRUSTING) {
            failover.trial.onServerLosing();
        }
        boolean busy = server != null && server.heard.isBusy(nowNs);
        boolean unsteady = gate.isLossy(nowNs) || (server != null && server.heard.isUnsteady());
        failover.covers.describeLink(unsteady, busy);
        if (server != null && failover.state() == Failover.State.TRUSTING) {
            dueNs = Math.min(dueNs, warnings.step(server, standby, gate, nowNs));
        }
        if (server != null) {
            dueNs = Math.min(dueNs, gate.catchUp.step(server, standby, gate, nowNs));
        }
        Failover.Grade grade = server == null ? Failover.Grade.FAILING : server.heard.grade(cover, nowNs);
        Failover.Grade coverGrade = cover.grade(server == null ? cover : server.heard, nowNs);
        return Math.min(dueNs, failover.step(grade, coverGrade, moving || server == null, standby, gate.mark(), nowNs));
    }

    /** A server that has only just joined the room lacks its last frames, so the one that was left is asked for those. */
    private long repair(long nowNs) {
        Line server = lines.server();
        Line standby = lines.standby();
        if (hears(lines.former(), nowNs) && !gate.isInOrder(nowNs)) {
            return gate.repair(lines.former(), server, nowNs);
        }
        boolean covers = standby != null && hears(standby, nowNs) && (!hears(server, nowNs) || standby.isUnasked());
        if (covers) {
            return gate.repair(standby, hears(server, nowNs) ? server : null, nowNs);
        }
        boolean needsStandby = server != null && server.heard.hasJustTurnedBusy(nowNs);
        return gate.repair(server, needsStandby && standby != null && standby.keys() != null ? standby : null, nowNs);
    }

    private Search.Goal goal(boolean moving, long nowNs) {
        Line server = lines.server();
        Line standby = lines.standby();
        Seating seating = status.seating();
        long silentNs = silentSinceNs == 0 ? 0 : nowNs - silentSinceNs;
        boolean serverAnswers = server != null && silentSinceNs != 0 && server.heardNs() > silentSinceNs;
        // A server that is heard but late, or unfed beside a silent standby, may be the only one of its cell that is.
        boolean cellAnswers = server == null
                ? answers(standby, nowNs)
                : serverAnswers
                        && answers(server, nowNs)
                        && (answers(standby, nowNs)
                                || !(gate.jam.isOn(nowNs) || (standby != null && server.heard.isUnfed(nowNs))));
        if (seating == null) {
            return Search.Goal.ANY_SERVER;
        } else if (moving && leavingCell && server != null) {
            return Search.Goal.ANOTHER_CELL;
        } else if (cellAnswers) {
            long scatterNs = Math.floorMod(seating.generation(), 1000L) * Timing.MS;
            return silentNs >= Budgets.LEAVE_CELL_AFTER_NS + scatterNs ? Search.Goal.ANOTHER_CELL : Search.Goal.NONE;
        } else if (standby != null && server != null && lines.backups.spareAtNs(server) != Long.MAX_VALUE) {
            return Search.Goal.NONE; // the spare is quicker
        } else if (standby != null) {
            Line next = lines.backups.next();
            long inVainNs = next == null ? silentNs : Math.min(silentNs, nowNs - next.dialedNs);
            return inVainNs >= Budgets.SEARCH_DESPITE_STANDBY_NS + standby.rttNs()
                    ? Search.Goal.ANY_SERVER
                    : Search.Goal.NONE;
        }
        return moving || server == null || silentNs >= Budgets.SEARCH_WITHOUT_STANDBY_NS
                ? Search.Goal.ANY_SERVER
                : Search.Goal.NONE;
    }

    private static long promiseDueNs(@Nullable Line line, long nowNs) {
        return line == null ? Long.MAX_VALUE : line.heard.dueNs(nowNs);
    }

    private static boolean hears(@Nullable Line line, long nowNs) {
        return line != null && line.heard.hasSounded() && line.heard.isSound(nowNs);
    }

    private static boolean answers(@Nullable Line line, long nowNs) {
        return line != null && line.answers(nowNs);
    }
}
