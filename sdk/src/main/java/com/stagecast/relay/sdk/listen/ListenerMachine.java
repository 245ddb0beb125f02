package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.secure.Voucher;
import com.stagecast.relay.protocol.time.SleepWatch;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One listener. It joins the room that its token names, plays each frame once, in order and in time, and keeps itself
 * hearing through whatever fails, until it leaves or is turned away for good. Call it only on the thread that runs it.
 */
public final class ListenerMachine implements Machine {
    /** Within this, a failover is not worth telling the application about. */
    private static final long RECONNECTING_AFTER_NS = 400 * Timing.MS;

    private static final long SEARCH_WITHOUT_STANDBY_NS = 250 * Timing.MS;
    private static final long SEARCH_DESPITE_STANDBY_NS = 200 * Timing.MS;

    /** A cell that answers but delivers nothing is left after this and up to a second more, which scatters its crowd. */
    private static final long LEAVE_CELL_AFTER_NS = 1500 * Timing.MS;

    private static final long ANSWERED_LATELY_NS = 700 * Timing.MS;
    private static final long MOVE_FOR_NS = 5 * Timing.SECOND;
    private static final long LOOK_AGAIN_NS = 50 * Timing.MS;

    private final Env env;
    private final ListenerEvents events;
    private final Consumer<Runnable> aside;
    private final SleepWatch sleepWatch;
    private final Gate gate;
    private final Lines lines;
    private final Search search;
    private final Warnings warnings = new Warnings();
    private final Failover failover;
    private ListenerState state = ListenerState.JOINING;
    private Cause cause = Cause.NONE;
    private @Nullable Seating seating;
    private SpeakerState speakerTold = SpeakerState.UNKNOWN;
    private byte @Nullable [] earlyAudio; // it overtook a welcome, and may be the last before a pause
    private boolean handedOver;
    private boolean sleptInHandOver;
    private int switches;
    private long silentSinceNs;
    private long moveUntilNs;
    private boolean leavingCell;
    private long dueNs;

    /** Throws {@link IllegalArgumentException}, with the cause, if the token is no JWT for a room or is too long. */
    public ListenerMachine(Env env, Relay relay, String token, ListenerOptions options, ListenerEvents events) {
        this(env, relay, token, options, events, Runnable::run);
    }

    /** The same, for a host that runs each event through {@code aside}, at once and on the machine's thread. */
    public ListenerMachine(
            Env env,
            Relay relay,
            String token,
            ListenerOptions options,
            ListenerEvents events,
            Consumer<Runnable> aside) {
        this.env = env;
        this.aside = aside;
        this.events = events;
        sleepWatch = new SleepWatch(env);
        gate = new Gate(env);
        lines = new Lines(gate);
        failover = new Failover(gate.jam);
        search = new Search(env, gate.jam, relay, token, options, this::onSetback);
    }

    public ListenerState state() {
        return state;
    }

    public Cause cause() {
        return cause;
    }

    /** Where it sits or last sat, or null before its first join is acknowledged. */
    public @Nullable Seating seating() {
        return seating;
    }

    /** The name of its standby, or null while it has no session with one. */
    public @Nullable String standby() {
        Line standby = lines.standby();
        return standby == null || standby.keys() == null ? null : standby.server();
    }

    /** The newest, which stands in for this token for a few minutes. Empty before the first join. */
    public byte[] receipt() {
        return search.credentials.receipt();
    }

    public ListenerStats stats() {
        Line server = lines.server();
        return gate.stats(switches, server == null ? 0 : server.rttNs());
    }

    /** Moves to a cell, or to another if that has no seat. It connects before it disconnects. */
    public void moveTo(String cell) {
        if (seating == null || !seating.cell().equals(cell)) {
            search.prefer(cell);
            startMove(true, env.nowNs());
        }
    }

    /** Says goodbye, so that the seat is free at once. */
    public void leave() {
        end(Cause.LEFT);
    }

    /** For a host that cannot run it any longer. */
    public void fail() {
        end(Cause.FAILED);
    }

    @Override
    public void onDatagram(Address from, Reader in) {
        try {
            int type = in.u8();
            if (type == Datagram.AUDIO) {
                onAudio(from, in);
                return;
            }
            long id = in.u64();
            Line dialled = search.line();
            Line line = dialled != null && dialled.id == id ? dialled : lines.find(id);
            dueNs = 0;
            if (type == Datagram.ROUTE) {
                search.onRoute(from, type, id, in);
            } else if (line == null) {
                env.counters().dropped("unknown_session").increment();
            } else if (type == Datagram.SEALED) {
                onSealed(line, in);
            } else {
                line.onHandshake(type, in);
            }
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
        }
    }

    @Override
    public long onTick() {
        long nowNs = env.nowNs();
        if (nowNs >= dueNs && state != ListenerState.ENDED) {
            dueNs = Long.MAX_VALUE;
            play(nowNs);
            long nextNs = state == ListenerState.ENDED ? Long.MAX_VALUE : tend(env.nowNs());
            dueNs = Math.min(dueNs, nextNs); // a callback may have asked for something meanwhile
        }
        return state == ListenerState.ENDED ? Long.MAX_VALUE : dueNs;
    }

    private void onAudio(Address from, Reader in) {
        long nowNs = env.nowNs();
        String whyDropped = "unknown_session";
        for (int place = 0; place < Lines.PLACES; place++) {
            Line line = lines.at(place);
            AudioKeys keys = line == null ? null : line.keys();
            // Without the clock, its frames' age cannot be told yet, and they will be asked for again.
            if (line != null && keys != null && line.clock.isKnown() && AudioCipher.mayBeFor(line.id, in)) {
                if (gate.onAudio(line, keys, in, lines.promisedByAnotherNs(line, nowNs), nowNs)) {
                    onOpened(line, nowNs);
                    return;
                }
                whyDropped = "forged_audio";
            }
        }
        hasSlept(); // after a sleep, no stamp can be made out
        Line next = lines.backups.next();
        Line dialled = search.line() != null ? search.line() : next != null ? next : lines.standby();
        if (dialled != null && dialled.awaitsWelcomeFrom(from) && AudioCipher.mayBeFor(dialled.id, in)) {
            dialled.onAudio(nowNs);
            earlyAudio = Arrays.copyOf(in.array(), in.limit());
        } else {
            env.counters().dropped(whyDropped).increment();
        }
    }

    private void onOpened(Line line, long nowNs) {
        line.onAudio(nowNs);
        tellOfSpeaker();
        play(nowNs);
        boolean usual = line == lines.server()
                && silentSinceNs == 0
                && failover.state() == Failover.State.TRUSTING
                && line.heard.isSound(nowNs)
                && gate.isWhole(nowNs)
                && !lines.hasNews();
        dueNs = usual ? Math.min(dueNs, line.heard.dueNs(nowNs)) : 0;
    }

    private void play(long sinceNs) {
        while (gate.hasNext(sinceNs) && state != ListenerState.ENDED && !hasSlept()) {
            long begunNs = env.nowNs();
            Frame frame = gate.next(begunNs);
            if (frame != null) {
                aside.accept(() -> handOver(frame));
                lines.onUnread(begunNs, env.nowNs());
                if (!handedOver) {
                    gate.onNotPlayed();
                }
                if (sleptInHandOver) {
                    onSleep();
                }
            }
        }
    }

    /** Whatever can wait for a lock, for memory or for a class comes before this last look at the clock, or after the event. */
    private void handOver(Frame frame) {
        sleptInHandOver = sleepWatch.mayHaveSlept();
        handedOver = !sleptInHandOver && Gate.isInTime(frame, env.nowNs());
        if (handedOver) {
            events.onFrame(frame);
        }
    }

    private void tellOfSpeaker() {
        if (speakerTold != gate.gaps.speaker() && state != ListenerState.ENDED) {
            speakerTold = gate.gaps.speaker();
            aside.accept(() -> events.onSpeaker(speakerTold));
        }
    }

    private boolean hasSlept() {
        boolean slept = sleepWatch.mayHaveSlept();
        if (slept) {
            onSleep();
        }
        return slept;
    }

    private void onSleep() {
        gate.onSleep();
        lines.onSleep(env.nowNs());
        Line dialled = search.line();
        if (dialled != null) {
            dialled.clock.forget(env.nowNs());
        }
        dueNs = 0;
    }

    private void onSealed(Line line, Reader in) {
        hasSlept();
        long nowNs = env.nowNs();
        Reply reply = line.open(in, nowNs);
        if (reply == null) {
            env.counters().dropped("forged_or_replayed").increment();
        } else if (reply instanceof Reply.Pong pong) {
            onPong(line, pong, nowNs);
        } else if (reply instanceof Reply.Welcome welcome && line.keys() == null) {
            onWelcome(line, welcome, nowNs);
        } else if (reply instanceof Reply.Advice advice && line == lines.server()) {
            onAdvice(advice, nowNs);
        } else if (reply instanceof Reply.Move move && line == lines.server()) {
            startMove(move.leaveCell(), nowNs);
        } else if (reply instanceof Reply.Renewed renewed && line == lines.server()) {
            search.credentials.onRenewed(renewed);
        } else if (reply instanceof Reply.Challenge challenge) {
            onChallenge(line, challenge, nowNs);
        } else if (reply instanceof Reply.End end) {
            onEnd(line, end, nowNs);
        }
    }

    /** A new address explains the server's silence. So it is given time for its proof, and is asked for what was missed. */
    private void onChallenge(Line line, Reply.Challenge challenge, long nowNs) {
        Line server = lines.server();
        line.heard.onNewAddress();
        if (server != null && (line == server || !line.isUnasked() || !line.heard.isSound(nowNs - Timing.MAX_AGE_NS))) {
            int trips = line == server ? 1 : 2;
            server.heard.excuseUntil(nowNs + trips * server.rttNs() + Failover.TRIAL_NS / 4, nowNs);
        }
        line.send(new Request.Proof(challenge.nonce(), server == null || line == server ? gate.mark() : Mark.NONE));
        lines.onNewAddress(line);
    }

    private void onWelcome(Line line, Reply.Welcome welcome, long nowNs) {
        line.onWelcome(welcome, nowNs);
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
            sit(line, joined.generation(), nowNs);
            onAdvice(welcome.advice(), nowNs);
        }
        byte[] early = earlyAudio;
        earlyAudio = null;
        if (early != null) {
            onAudio(line.address, new Reader(early));
        }
    }

    private void onPong(Line line, Reply.Pong pong, long nowNs) {
        line.onPong(pong, nowNs);
        if (line == lines.server()) {
            lines.setOnPanel(pong.onPanel());
            lines.reports.onPong(pong.askedNs());
            onAdvice(pong.advice(), nowNs);
        } else if (line == lines.standby()) {
            lines.backups.onSpareNamed(pong.advice().spare());
        }
    }

    private void onAdvice(Reply.Advice advice, long nowNs) {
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

    /** Dials a standby for the server. Without one, the standby is to play at once. */
    private boolean dial(Reply.@Nullable Neighbour standby, boolean isSpare, long nowNs) {
        Line server = lines.server();
        String behind = server == null
                ? ""
                : isSpare ? lines.backups.behindForSpare(server, gate.isJammed(), nowNs) : server.server();
        Line dialled = standby == null ? null : search.dial(standby, behind, server == null ? 0 : server.rttNs());
        if (dialled != null) {
            lines.backups.add(dialled, isSpare, nowNs);
        }
        return dialled != null;
    }

    private void onEnd(Line line, Reply.End end, long nowNs) {
        Reason reason = end.reason();
        if (line == search.line()) {
            search.onRefused(reason, end.retryMs() * Timing.MS, nowNs);
            return;
        }
        boolean wasServer = line == lines.server();
        lines.drop(line);
        if (reason == Reason.TOKEN_EXPIRED) {
            search.credentials.renewSoon();
        }
        if (reason == Reason.ROOM_ENDED) {
            search.onToldOfEnd();
        }
        if (wasServer && (reason == Reason.REPLACED || reason == Reason.REMOVED || reason == Reason.ROOM_ENDED)) {
            end(Cause.of(reason));
        }
    }

    private void startMove(boolean leaveCell, long nowNs) {
        leavingCell = leaveCell || (leavingCell && nowNs < moveUntilNs);
        moveUntilNs = nowNs + MOVE_FOR_NS;
        dueNs = 0;
    }

    private void sit(Line line, long generation, long nowNs) {
        boolean newCell = seating == null || !seating.cell().equals(line.cell());
        moveUntilNs = leavingCell && !newCell ? moveUntilNs : 0;
        silentSinceNs = nowNs;
        lines.sit(line, nowNs);
        failover.reset();
        switches += seating == null ? 0 : 1;
        Seating taken = new Seating(line.server(), line.cell(), generation);
        seating = taken;
        aside.accept(() -> events.onSeated(taken));
    }

    private long tend(long nowNs) {
        boolean moving = nowNs < moveUntilNs;
        long nextNs = Math.min(tendBackups(nowNs), lines.onTick(nowNs));
        Line lapsed = lines.takeLapsed();
        if (lapsed != null
                && dial(new Reply.Neighbour(lapsed.server(), lapsed.address, Voucher.none()), false, nowNs)) {
            gate.jam.onOutage(nowNs);
            return nowNs;
        }
        Line server = lines.server();
        Line standby = lines.standby();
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
        // Dialling our own server ends our seat there. That finds a restarted one, but overload explains a busy one's
        // silence.
        Line inHand = server == null ? standby : answers(server, nowNs) || server.heard.wasBusy() ? server : null;
        Search.Goal goal = goal(moving, nowNs);
        if (goal != Search.Goal.NONE) {
            search.distrust(lines.addresses());
        }
        search.pursue(goal, inHand == null ? null : inHand.address, nowNs);
        nextNs = Math.min(nextNs, search.onTick(nowNs));
        if (hears) {
            search.onSound();
            show(ListenerState.LISTENING, Cause.NONE);
        } else if (state == ListenerState.LISTENING && nowNs - silentSinceNs >= RECONNECTING_AFTER_NS) {
            show(ListenerState.RECONNECTING, answers(server, nowNs) ? whyUnheard(server, nowNs) : Cause.SERVER_LOST);
        } else if (seating != null && isLost(server, nowNs) && nowNs - silentSinceNs >= RECONNECTING_AFTER_NS) {
            show(ListenerState.RECONNECTING, Cause.SERVER_LOST); // before its first audio
        } else if (server != null
                && server.isMeasured()
                && nowNs - silentSinceNs >= RECONNECTING_AFTER_NS + 2 * server.rttNs()) {
            Cause why = whyUnheard(server, nowNs);
            if (why != cause && (cause == Cause.NONE || why == Cause.TOO_LATE)) {
                onSetback(why, false); // it has a seat, so no search may be under way that would say so
            }
        }
        if (state == ListenerState.RECONNECTING) {
            gate.gaps.onCutOff();
            tellOfSpeaker();
        }
        return seating != null && (moving || !hears) ? Math.min(nextNs, nowNs + LOOK_AGAIN_NS) : nextNs;
    }

    /** Returns when the spare is next to be dialled. */
    private long tendBackups(long nowNs) {
        Line server = lines.server();
        Backups backups = lines.backups;
        // A search may be dialling the same server, which keeps one session.
        if (server != null && search.line() == null && nowNs >= backups.spareAtNs(server)) {
            dial(backups.trySpare(nowNs), true, nowNs);
        }
        Line before = backups.standby();
        backups.settle(server, nowNs);
        if (server != null && backups.standby() != before && !backups.hasSpare()) {
            server.pingSoon();
        }
        return server == null || search.line() != null ? Long.MAX_VALUE : backups.spareAtNs(server);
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
        Failover.Grade grade = server == null ? Failover.Grade.FAILING : server.heard.grade(cover, nowNs);
        Failover.Grade coverGrade = cover.grade(server == null ? cover : server.heard, nowNs);
        return Math.min(dueNs, failover.step(grade, coverGrade, moving || server == null, standby, gate.mark(), nowNs));
    }

    private static long promiseDueNs(@Nullable Line line, long nowNs) {
        return line == null ? Long.MAX_VALUE : line.heard.dueNs(nowNs);
    }

    private static boolean hears(@Nullable Line line, long nowNs) {
        return line != null && line.heard.hasSounded() && line.heard.isSound(nowNs);
    }

    /** A server that has only just joined the room lacks its last frames, so the one that was left is asked for those. */
    private long repair(long nowNs) {
        Line server = lines.server();
        Line standby = lines.standby();
        if (hears(lines.former(), nowNs) && !gate.isInOrder(nowNs)) {
            return gate.repair(lines.former(), server, nowNs);
        }
        boolean covers = standby != null && hears(standby, nowNs) && (!hears(server, nowNs) || standby.isUnasked());
        return covers
                ? gate.repair(standby, hears(server, nowNs) ? server : null, nowNs)
                : gate.repair(server, null, nowNs);
    }

    private Search.Goal goal(boolean moving, long nowNs) {
        Line server = lines.server();
        Line standby = lines.standby();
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
            return silentNs >= LEAVE_CELL_AFTER_NS + scatterNs ? Search.Goal.ANOTHER_CELL : Search.Goal.NONE;
        } else if (standby != null && server != null && lines.backups.spareAtNs(server) != Long.MAX_VALUE) {
            return Search.Goal.NONE; // the spare is quicker
        } else if (standby != null) {
            Line next = lines.backups.next();
            long inVainNs = next == null ? silentNs : Math.min(silentNs, nowNs - next.dialedNs);
            return inVainNs >= SEARCH_DESPITE_STANDBY_NS + standby.rttNs() ? Search.Goal.ANY_SERVER : Search.Goal.NONE;
        }
        return moving || server == null || silentNs >= SEARCH_WITHOUT_STANDBY_NS
                ? Search.Goal.ANY_SERVER
                : Search.Goal.NONE;
    }

    /** For a server that answers. */
    private static Cause whyUnheard(@Nullable Line server, long nowNs) {
        boolean sendsLate =
                server != null && server.heard.isPlaying(nowNs) && server.heard.audioNs() > server.heard.promisedByNs();
        return sendsLate ? Cause.TOO_LATE : Cause.NO_FEED;
    }

    private static boolean answers(@Nullable Line line, long nowNs) {
        return line != null && line.hasSaidHello() && nowNs - line.heardNs() < ANSWERED_LATELY_NS;
    }

    /** One whose audio is blocked on the way is silent between pings too, so it takes a ping with no answer. */
    private static boolean isLost(@Nullable Line line, long nowNs) {
        return line == null || (!answers(line, nowNs) && line.unansweredNs(nowNs) >= RECONNECTING_AFTER_NS);
    }

    private void onSetback(Cause why, boolean isFinal) {
        if (isFinal && (state != ListenerState.LISTENING || silentSinceNs != 0)) {
            end(why);
        } else if (state == ListenerState.JOINING || state == ListenerState.RECONNECTING) {
            tell(state, why);
        }
    }

    private void end(Cause why) {
        lines.hangUpAll();
        search.stop();
        gate.gaps.onEnded(env.nowNs());
        show(ListenerState.ENDED, why);
    }

    private void show(ListenerState newState, Cause why) {
        if (state != newState && state != ListenerState.ENDED) {
            tell(newState, why);
        }
    }

    private void tell(ListenerState newState, Cause why) {
        state = newState;
        cause = why;
        aside.accept(() -> events.onState(newState, why));
    }
}
