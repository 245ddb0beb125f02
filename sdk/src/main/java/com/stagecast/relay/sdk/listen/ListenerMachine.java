package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One listener. It joins the room that its token names, plays each frame once, in order and in time, and keeps itself
 * hearing through whatever fails, until it leaves or is turned away for good. Call it only on the thread that runs it.
 *
 * <p>This class hands each datagram to its line. {@link Playback} gives frames to the application, {@link Navigator} chooses
 * the servers, and {@link Status} tells the application how things stand.
 */
public final class ListenerMachine implements Machine {
    /** A greeting and the audio around it. */
    private static final int MOST_EARLY_WITH_MESSAGES = 8;

    private final Env env;
    private final Relay relay;
    private final Gate gate;
    private final Lines lines;
    private final Status status;
    private final Playback playback;
    private final Search search;
    private final Navigator navigator;
    private final Resumer resumer;
    private final Inbox inbox;
    private final QualityMeter meter;
    private final @Nullable SpeakerNames names;
    private final List<byte[]> earlyAudio =
            new ArrayList<>(0); // it overtook a welcome, and may be the last before a pause
    private List<Address> doors = List.of();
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
        this.relay = relay;
        boolean wantsVoices = events.wantsVoices();
        boolean mayBeVoice = wantsVoices && TokenRoom.maySpeak(token);
        Takes takes = mayBeVoice ? Takes.TRACKS : wantsVoices ? Takes.TRACKS_UNLESS_MAIN : Takes.ONE_STREAM;
        gate = new Gate(env, mayBeVoice ? Names.participant(TokenRoom.participantOf(token)) : "");
        lines = new Lines(gate, new Signaller(events.wantsReactions(), () -> aside.accept(events::onHandLowered)));
        meter = new QualityMeter(gate, events, aside);
        status = new Status(events, aside, gate.gaps);
        playback = new Playback(env, gate, lines, status, events, aside, this::onSleep);
        inbox = new Inbox(env, events, aside, playback::hasSlept);
        gate.inbox = inbox.interests == Interests.NONE ? null : inbox;
        search = new Search(env, gate.jam, relay, token, options, takes, inbox.interests, this::onSetback);
        navigator = new Navigator(gate, lines, search, status);
        resumer = new Resumer(env, relay.trust(), token, gate.succession, lines, search);
        names = events.wantsSpeakerNames() ? new SpeakerNames(env, status, TokenRoom.maySpeak(token)) : null;
        resumer.restore(options.resumption());
    }

    /** Throws what the constructor would throw for this token. */
    public static void checkToken(String token) {
        TokenRoom.of(token);
        JoinRequest.checkFits(token, new byte[0]);
    }

    /** For the listener's reports: what it runs on, and whether it reaches a server by a tunnel. */
    public void setHost(QualityReport.Platform platform, Predicate<Address> isTunnelled) {
        meter.setHost(platform, isTunnelled);
    }

    public ListenerState state() {
        return status.state();
    }

    public Cause cause() {
        return status.cause();
    }

    /** Where it sits or last sat, or null before its first join is acknowledged. */
    public @Nullable Seating seating() {
        return status.seating();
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

    /** For {@link ListenerOptions#restoring}. It can still be had after the end, and is empty if there is nothing to save. */
    public String resumption() {
        return resumer.save();
    }

    public ListenerStats stats() {
        Line server = lines.server();
        return gate.stats(status.switches(), server == null ? 0 : server.rttNs());
    }

    /** Moves to a cell, or to another if that has no seat. It connects before it disconnects. */
    public void moveTo(String cell) {
        Seating seating = status.seating();
        if (seating == null || !seating.cell().equals(cell)) {
            search.prefer(cell);
            navigator.startMove(true, env.nowNs());
            dueNs = 0;
        }
    }

    /** The device may have another address, which its servers are to learn at once. */
    public void networkChanged() {
        for (int place = 0; place < Lines.PLACES; place++) {
            Line line = lines.at(place);
            if (line != null) {
                line.pingAfresh();
            }
        }
        dueNs = 0;
    }

    /** Throws what {@link #react} would throw for these. */
    public static void checkReaction(String name, int count) {
        Names.reaction(name);
        if (count < 1) {
            throw new IllegalArgumentException("a reaction's count must be at least 1");
        }
    }

    /** See {@link com.stagecast.relay.sdk.Listener#react}. */
    public void react(String name, int count) {
        checkReaction(name, count);
        lines.signaller.react(Names.reaction(name), count);
        dueNs = 0;
    }

    /** See {@link com.stagecast.relay.sdk.Listener#raiseHand}. */
    public void raiseHand() {
        lines.signaller.setHand(true, env.nowNs());
        dueNs = 0;
    }

    public void lowerHand() {
        lines.signaller.setHand(false, env.nowNs());
        dueNs = 0;
    }

    public boolean isHandRaised() {
        return lines.signaller.isHandUp();
    }

    /** Says goodbye, so that the seat is free at once. */
    public void leave() {
        lines.flushSignals(env.nowNs());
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
            if (type != Datagram.SEALED && (line == null || line == dialled)) {
                search.onAnswer(from, type, id, in);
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
    @SuppressWarnings("ReferenceEquality") // a relay keeps its list until that changes
    public long onTick() {
        if (doors != relay.doors()) { // a search may be waiting for the names that have just resolved
            doors = relay.doors();
            dueNs = 0;
        }
        long nowNs = env.nowNs();
        if (nowNs >= dueNs && !status.hasEnded()) {
            dueNs = Long.MAX_VALUE;
            playback.play(nowNs);
            long nextNs = status.hasEnded() ? Long.MAX_VALUE : navigator.onTick(env.nowNs());
            dueNs = Math.min(dueNs, nextNs); // a callback may have asked for something meanwhile
        }
        meter.onTick(nowNs);
        long namesNs = names == null || status.hasEnded()
                ? Long.MAX_VALUE
                : names.onTick(gate.floorGrant(), lines.server(), nowNs);
        long messagesNs = inbox.onTick(gate, lines, status);
        return status.hasEnded() ? Long.MAX_VALUE : Math.min(Math.min(dueNs, messagesNs), namesNs);
    }

    private void onAudio(Address from, Reader in) {
        long nowNs = env.nowNs();
        String whyDropped = "unknown_session";
        if (gate.inbox != null) {
            playback.hasSlept(); // a manifest must not be dated by a clock that has stood still
        }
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
        playback.hasSlept(); // after a sleep, no stamp can be made out
        Line next = lines.backups.next();
        Line dialled = search.line() != null ? search.line() : next != null ? next : lines.standby();
        if (dialled != null && dialled.awaitsWelcomeFrom(from) && AudioCipher.mayBeFor(dialled.id, in)) {
            dialled.onAudio(nowNs);
            dueNs = 0; // to ask for the welcome again
            if (earlyAudio.size() == (gate.inbox == null ? 1 : MOST_EARLY_WITH_MESSAGES)) {
                earlyAudio.remove(0);
            }
            earlyAudio.add(Arrays.copyOf(in.array(), in.limit()));
        } else {
            env.counters().dropped(whyDropped).increment();
        }
    }

    private void onOpened(Line line, long nowNs) {
        line.onAudio(nowNs);
        if (line == lines.server() && gate.jam.ownLag.tryAsk(nowNs)) {
            line.send(new Request.Behind());
        }
        status.tellOfSpeaker();
        playback.askForUse();
        playback.play(nowNs);
        dueNs = navigator.dueAfterAudioNs(line, dueNs, nowNs);
    }

    private void onSleep() {
        gate.onSleep();
        inbox.onSleep();
        lines.onSleep(env.nowNs());
        Line dialled = search.line();
        if (dialled != null) {
            dialled.clock.forget(env.nowNs());
        }
        dueNs = 0;
    }

    private void onSealed(Line line, Reader in) {
        playback.hasSlept();
        long nowNs = env.nowNs();
        Reply reply = line.open(in, nowNs);
        if (reply == null) {
            env.counters().dropped("forged_or_replayed").increment();
        } else if (reply instanceof Reply.Pong pong) {
            onPong(line, pong, nowNs);
        } else if (reply instanceof Reply.Welcome welcome && line.keys() == null) {
            onWelcome(line, welcome, nowNs);
        } else if (reply instanceof Reply.Pending) {
            line.onPending();
        } else if (reply instanceof Reply.Advice advice && line == lines.server()) {
            navigator.onAdvice(advice, nowNs);
        } else if (reply instanceof Reply.Move move && line == lines.server()) {
            navigator.startMove(move.leaveCell(), nowNs);
        } else if (reply instanceof Reply.Renewed renewed && line == lines.server()) {
            search.credentials.onRenewed(renewed);
        } else if (reply instanceof Reply.Speaker speaker && names != null) {
            names.onAnswer(speaker);
        } else if (reply instanceof Reply.Survey) {
            line.send(new Request.Report(meter.report(line, nowNs)));
        } else if (reply instanceof Reply.Challenge challenge) {
            navigator.onChallenge(line, challenge, nowNs);
        } else if (reply instanceof Reply.End end) {
            onEnd(line, end, nowNs);
        }
    }

    private void onWelcome(Line line, Reply.Welcome welcome, long nowNs) {
        line.onWelcome(welcome, nowNs);
        inbox.onJoined(line);
        resumer.onWelcome(welcome);
        navigator.onWelcome(line, welcome, nowNs);
        List<byte[]> early = new ArrayList<>(earlyAudio);
        earlyAudio.clear();
        for (byte[] datagram : early) {
            onAudio(line.address, new Reader(datagram));
        }
    }

    private void onPong(Line line, Reply.Pong pong, long nowNs) {
        line.onPong(pong, nowNs);
        if (line == lines.server()) {
            lines.onServerAnswered(pong.onPanel(), nowNs);
            lines.reports.onPong(pong.askedNs());
            navigator.onAdvice(pong.advice(), nowNs);
            lines.signaller.onPong(line, pong);
        } else if (line == lines.standby()) {
            lines.backups.onSpareNamed(pong.advice().spare());
        }
        if (line == lines.standby() || line == lines.backups.next()) {
            navigator.onBackupAnswer(nowNs - pong.askedNs(), nowNs);
        }
    }

    private void onEnd(Line line, Reply.End end, long nowNs) {
        Reason reason = end.reason();
        if (line == search.line()) {
            search.onRefused(line, reason, end.retryMs() * Timing.MS, nowNs);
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

    private void onSetback(Cause why, boolean isFinal) {
        if (isFinal && (status.state() != ListenerState.LISTENING || navigator.isSilent())) {
            end(why);
        } else {
            status.onSetback(why);
        }
    }

    private void end(Cause why) {
        if (why == Cause.ROOM_ENDED) {
            inbox.onRoomEnded(gate, status);
            if (status.hasEnded()) { // a callback has left
                return;
            }
        }
        resumer.noteServers();
        lines.hangUpAll();
        search.stop();
        gate.gaps.onEnded(env.nowNs());
        status.onEnded(why);
    }
}
