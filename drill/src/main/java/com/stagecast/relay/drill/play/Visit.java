package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.Envelope;
import com.stagecast.relay.drill.record.MessageCheck;
import com.stagecast.relay.drill.record.Stamp;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Device;
import com.stagecast.relay.drill.scenario.Client;
import com.stagecast.relay.drill.scenario.Habits;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Playout;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.listen.Voice;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One listener's stay in one room: the application around the real SDK, which reports all that it sees. */
final class Visit implements ListenerEvents {
    private static final long ANSWER_DUE_NS = 10 * Timing.SECOND;

    /** How long the application waits before it starts a new SDK, after one has given up. */
    private static final long RETRY_NS = Timing.SECOND;

    private final Place place;
    private final Stage stage;
    private final Tally tally;
    private final RoomPlan room;
    private final String participant;
    private final ListenerOptions options;
    private final Ear ear;
    private final long startNs;

    private @Nullable Phone phone;
    private @Nullable Seating seating;
    private Audit.@Nullable Subject subject;
    private long answeredNs;
    private boolean judging = true;
    private boolean refused;
    private boolean reconnecting;

    /** Why it last stopped hearing, and whether that has been counted as the loss of its seat. */
    private Cause outage = Cause.NONE;

    private boolean evicted;

    /** Whether its own link or device gives it reason to change servers, and to hear less than others. */
    private boolean troubled;

    /** Whether its SDK has said that audio reaches it. Until then it reports no loss of its server either. */
    private boolean hasListened;

    Visit(Place place, RoomPlan room, String participant, ListenerOptions options, int event) {
        this.place = place;
        this.room = room;
        this.participant = participant;
        this.options = options;
        stage = place.crew.stage;
        tally = place.crew.tally;
        startNs = stage.nowNs();
        answeredNs = startNs;
        troubled = place.link.loss() > 0 || place.shared != null;
        ear = new Ear(stage.programme, tally, place.crew.host, room, place.number, !troubled, event, startNs);
        ear.link().setRoundTripNs(place.link.rttNs());
        if (place.shared != null) {
            ear.shares(place.shared.sharing());
        }
        if (stage.scenario.habits().clients().hasBrowsers()) {
            ear.uses(place.client);
        }
        if (event >= 0 && stage.scenario.events().get(event).isOverload()) {
            ear.onOverload();
        }
    }

    void start() {
        Habits habits = stage.scenario.habits();
        subject = place.audit == null ? null : place.audit.watch(room.name(), participant);
        connect();
        if (place.random.nextDouble() < habits.impatient().share()) {
            awaitPatiencesEnd(habits.impatient());
        }
        if (place.client == Client.SDK && habits.addressChangeEveryS().max() > 0) {
            planAddressChange(habits.addressChangeEveryS().secondsAsNs(place.random));
        }
    }

    /** The cell in which it has a seat, or empty. */
    String cell() {
        return seating == null ? "" : seating.cell();
    }

    /** Whether it has a seat, and its SDK has not given up on that. */
    private boolean isListening() {
        return seating != null && !reconnecting;
    }

    /** A listener in a tunnel is still part of the load, though its SDK says that it is reconnecting. */
    boolean isSeated() {
        return isListening() || (seating != null && ear.isStalled(stage.nowNs()));
    }

    String resumption() {
        return phone == null ? "" : phone.app.resumption().get();
    }

    boolean hasHeard() {
        return ear.hasHeard();
    }

    void freeze(long forNs) {
        if (phone != null) {
            phone.device.freeze(forNs);
            phone.onStall(stage.rig.nowNs(), stage.rig.nowNs() + forNs);
            if (subject != null) {
                subject.onSeating(null, true, hasListened); // it may lose its seat, and cannot be told
                place.crew.at(stage.nowNs() + forNs, this::tellAudit);
            }
        }
    }

    void depart(boolean goodbye) {
        stopJudging();
        hangUp(goodbye);
        if (subject != null) {
            subject.onDeparted(stage.nowNs());
        }
    }

    /** Stays until the relay says that the room has ended, or a little longer than that should take. */
    void awaitRoomsEnd() {
        stopJudging();
        if (subject != null) {
            subject.onDeparted(stage.nowNs());
        }
        place.crew.at(stage.nowNs() + 2 * Timing.SECOND, () -> hangUp(true));
    }

    void stopJudging() {
        if (!judging) {
            return;
        }
        long nowNs = stage.nowNs();
        checkAnswered(nowNs);
        judging = false;
        ear.close(nowNs);
        if (phone != null) {
            phone.stopJudging();
        }
        if (phone != null && place.client == Client.SDK && ear.hasHeard() && ear.isUndisturbed()) {
            tally.measure(Key.PLAYOUT_DELAY_MS, phone.playout.delayNs() / 1e6, nowNs, ear.who());
        }
    }

    @Override
    public boolean wantsVoices() {
        return room.group().turns().onStage();
    }

    @Override
    public void onVoice(Voice voice, Frame frame) {
        play(frame, Envelope.openTurn(frame));
    }

    @Override
    public void onFrame(Frame frame) {
        play(frame, stage.wrapsStamps ? Envelope.open(frame) : frame);
    }

    private void play(Frame frame, Frame bare) {
        if (judging && phone != null) {
            long nowNs = stage.fromRig(phone.device.drillNs());
            long concealedNs = phone.playout.concealedNs();
            if (place.client == Client.SDK) { // a browser has a buffer of its own
                phone.playout.schedule(frame, phone.device.env().nowNs());
            }
            if (phone.playout.concealedNs() > concealedNs) {
                ear.onConcealed(phone.playout.concealedNs() - concealedNs, nowNs);
            }
            ear.onFrame(bare, nowNs, phone.app.heldNs().getAsLong());
            if (phone.messages != null && place.client == Client.SDK && bare.payload().length != Stamp.DTX_BYTES) {
                phone.messages.onFrame(frame, ear.lastCaptureNs(), nowNs);
            }
        }
    }

    @Override
    public boolean wantsMessages() {
        return place.client != Client.WHEP && room.group().messages().isUsed();
    }

    @Override
    public void onMessage(RoomMessage message) {
        if (phone != null && phone.messages != null) {
            phone.messages.onMessage(message, stage.fromRig(phone.device.drillNs()));
        }
    }

    @Override
    public void onMessagesMissed(MessageSender sender, long count) {
        if (phone != null && phone.messages != null) {
            phone.messages.onMissed(sender, count);
        }
    }

    @Override
    public boolean wantsReactions() {
        return place.client == Client.SDK && stage.scenario.hasReactions(room.group());
    }

    @Override
    public void onReactions(Map<String, Long> totals) {
        withFan(fan -> fan.onTotals(totals));
    }

    @Override
    public void onHandLowered() {
        withFan(Fan::onHandLowered);
    }

    void withFan(Consumer<Fan> task) {
        if (phone != null && phone.fan != null) {
            task.accept(phone.fan);
        }
    }

    @Override
    public void onSeated(Seating now) {
        long nowNs = stage.nowNs();
        if (judging) {
            checkAnswered(nowNs);
            if (seating != null && !seating.server().equals(now.server()) && !troubled) {
                tally.moved(ear.who(), nowNs, false);
            }
            if (seating != null && !seating.server().equals(now.server())) {
                withFan(Fan::onMoved);
            }
            ear.onSeated(now.server(), now.cell(), nowNs);
            if (phone != null && phone.messages != null) {
                phone.messages.onSeated(now.cell());
            }
        }
        if (subject != null) {
            subject.onAcknowledged();
        }
        sit(now);
    }

    @Override
    public void onState(ListenerState state, Cause cause) {
        if (!reconnecting) {
            outage = cause;
            evicted = false;
        }
        reconnecting = state != ListenerState.LISTENING;
        hasListened |= !reconnecting;
        tellAudit();
        if (!judging) {
            return;
        }
        long nowNs = stage.nowNs();
        if (!reconnecting && phone != null) {
            phone.onListening(nowNs);
        }
        boolean refusal = cause == Cause.OVERLOADED || cause == Cause.UNAVAILABLE;
        if (refusal || state == ListenerState.ENDED) {
            checkAnswered(nowNs);
            onTurnedAway(cause, state == ListenerState.ENDED, nowNs);
        }
        if (state == ListenerState.ENDED) {
            place.crew.soon(() -> hangUp(false));
            place.crew.at(nowNs + RETRY_NS, this::reconnect);
        }
    }

    private void onTurnedAway(Cause cause, boolean ended, long nowNs) {
        if (seating != null) {
            // With no feed anywhere, a listener keeps its seat while other cells refuse it.
            boolean hasServer = phone != null && phone.app.hasServer().getAsBoolean();
            boolean unfed = outage == Cause.NO_FEED || outage == Cause.TOO_LATE;
            if (!troubled && !evicted && (!unfed || ended || !hasServer)) {
                evicted = true;
                tally.moved(ear.who(), nowNs, true);
            }
            return;
        }
        if (!refused) {
            refused = true;
            tally.count(Key.JOINS_REFUSED, nowNs, ear.who() + " was refused: " + cause);
        }
        ear.onRefused(nowNs);
    }

    private void checkAnswered(long nowNs) {
        boolean awaited = ear.who().server().isEmpty() && !troubled;
        if (awaited
                && nowNs - answeredNs - place.crew.host.stalledNs(answeredNs, nowNs) > ANSWER_DUE_NS
                && stage.programme.faultyNs(answeredNs, nowNs) == 0) {
            tally.count(
                    Key.HALF_JOINS,
                    nowNs,
                    ear.who() + " was neither seated nor refused for over 10 s; in ms from its start: " + ear.trace());
        }
        answeredNs = nowNs;
    }

    private void sit(@Nullable Seating now) {
        if (seating != null) {
            stage.census.add(room.group().id(), seating.server(), -1);
        }
        if (now != null) {
            stage.census.add(room.group().id(), now.server(), 1);
        }
        seating = now;
        tellAudit();
    }

    private void tellAudit() {
        if (subject != null) {
            subject.onSeating(isListening() ? seating : null, troubled, hasListened);
        }
    }

    private void connect() {
        phone = new Phone();
    }

    private void reconnect() {
        if (judging) {
            hangUp(false);
            connect();
        }
    }

    private void hangUp(boolean goodbye) {
        if (phone != null) {
            phone.close(goodbye);
            phone = null;
        }
        sit(null);
    }

    private void awaitPatiencesEnd(Habits.Impatience impatience) {
        place.crew.at(stage.nowNs() + impatience.restartAfterMs().millisAsNs(place.random), () -> {
            if (!judging || !ear.who().server().isEmpty()) {
                return;
            }
            if (place.random.nextDouble() < impatience.abandon()) {
                place.depart(false);
            } else {
                reconnect();
                awaitPatiencesEnd(impatience);
            }
        });
    }

    private void planAddressChange(long meanNs) {
        place.crew.at(stage.nowNs() + (long) (place.random.nextExponential() * (double) meanNs), () -> {
            if (judging && phone != null) {
                troubled = true;
                tellAudit();
                ear.link().onAddressChange(stage.nowNs(), place.link.rttNs());
                phone.changeAddress();
            }
            if (judging) {
                planAddressChange(meanNs);
            }
        });
    }

    /** One device, and the client that runs on it. */
    private final class Phone implements Device.Watcher {
        final Device device;
        final Playout playout = new Playout();
        final App app;
        /** Each is null if its room has no use for it, and once it is no longer judged. */
        @Nullable
        MessageCheck messages;

        @Nullable
        Fan fan;

        private long addressLeftNs;
        private boolean counted;

        Phone() {
            device = place.crew.open(place.link, place.random, this);
            if (place.shared != null) {
                device.share(place.shared);
            }
            if (place.client == Client.SDK && !stage.starvedHosts.isEmpty()) {
                device.runOn(stage.starvedHosts.get(place.number % stage.starvedHosts.size()));
            }
            if (place.client == Client.WHEP) {
                device.stampArrivals();
            }
            messages = wantsMessages() ? new MessageCheck(stage.programme, tally, room, ear, stage.nowNs()) : null;
            String token = place.token(participant, room);
            app = App.of(place, device, this, token, options, Visit.this);
            boolean signals = wantsReactions() || room.group().signals().hands().share() > 0;
            if (signals && app.machine() instanceof ListenerMachine sdk) {
                fan = new Fan(place, room, participant, ear, device, sdk);
            }
            device.run(app.machine());
        }

        void changeAddress() {
            addressLeftNs = stage.nowNs();
            device.changeAddress();
        }

        void onListening(long nowNs) {
            if (messages != null) {
                messages.onListening(nowNs);
            }
            if (fan != null) {
                fan.onListening(nowNs);
            }
        }

        void stopJudging() {
            if (messages != null) {
                messages.close(stage.nowNs());
                messages = null;
            }
            if (fan != null) {
                fan.close();
                fan = null;
            }
        }

        void close(boolean goodbye) {
            stopJudging();
            addressLeftNs = stage.nowNs();
            app.quit().accept(goodbye);
            device.close();
        }

        @Override
        public boolean isJoining() {
            return seating == null;
        }

        @Override
        public boolean isTraced() {
            return ear.isTraced();
        }

        @Override
        public void onSearch() {
            ear.onSearch();
        }

        @Override
        public void onJoinDatagram(Reader datagram, long unreadNs) {
            ear.onJoinDatagram(datagram, unreadNs, stage.nowNs());
        }

        @Override
        public void onLost(boolean inbound, int type, long atNs) {
            if (inbound && type == Datagram.AUDIO) {
                ear.link().onAudioDatagramLost();
            }
        }

        @Override
        public void onBurst(long fromNs, long untilNs) {
            if (equals(phone)) {
                ear.link().onBurst(stage.fromRig(fromNs), stage.fromRig(untilNs));
            }
        }

        @Override
        public void onStall(long fromNs, long untilNs) {
            troubled = true;
            tellAudit();
            if (messages != null) {
                messages.onStall(stage.fromRig(fromNs), stage.fromRig(untilNs));
            }
            if (fan != null) {
                fan.onStall(stage.fromRig(fromNs), stage.fromRig(untilNs));
            }
            ear.link().onStall(stage.fromRig(fromNs), stage.fromRig(untilNs));
        }

        @Override
        public void onAudio(boolean departed, long atNs) {
            if (departed) {
                long nowNs = stage.fromRig(atNs);
                tally.measure(Key.STALE_SEND_S, (nowNs - addressLeftNs) / 1e9, nowNs, ear.who());
                return;
            }
            if (judging) {
                ear.onAudioDatagram(stage.fromRig(atNs));
            }
            if (!counted && seating != null) {
                counted = true;
                place.onAudioFrom(seating.server());
            }
        }
    }
}
