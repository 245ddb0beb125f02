package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.speak.Lateness;
import com.stagecast.relay.protocol.speak.LeftOff;
import com.stagecast.relay.protocol.speak.Offer;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.speak.Supply;
import com.stagecast.relay.protocol.time.SleepWatch;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A speaker. It connects to both of its room's brokers, with or without the floor, learns from them when it holds the
 * floor and when a broker has been replaced, and sends every frame to both.
 */
public final class SpeakerMachine implements Machine {

    private static final long PING_INTERVAL_NS = 200 * Timing.MS;

    /** While another source is live, a yielding one asks this often whether it has died. */
    private static final long WAITING_PING_INTERVAL_NS = 40 * Timing.MS;

    /** No more audio than this between two turns to ping is an encoder's comfort noise, and not speech. */
    private static final long QUIET_US = 40_000;

    /** A yielding source that has been offered no frame for this long makes way for one that has. */
    private static final long IDLE_AFTER_NS = 200 * Timing.MS;

    /** The last frame before a silence has no successor to repeat it, so it is sent again on its own. */
    private static final int TAIL_REPEATS = 2;

    private static final long TAIL_INTERVAL_NS = 15 * Timing.MS;

    /** A frame waits for the next datagram only if that comes soon, and will have room for it. */
    private static final int LONGEST_PAIRED_US = 20_000;

    private static final int LARGEST_PAIRED_BYTES = 320;

    /** A refusal may come from a broker whose catalog is behind, so it is final only when it has stood this long. */
    private static final long REFUSAL_STANDS_NS = 1500 * Timing.MS;

    /** A frame that the gate has held for longer than this is from before a mute or a stall. */
    private static final long LONGEST_HELD_NS = 100 * Timing.MS;

    /** In place of a count, for a frame that is numbered and placed on the timeline when it is sent. */
    private static final long OWN_COUNT = Long.MIN_VALUE;

    private record Spoken(long count, long mediaUs, byte[] payload, int durationUs, long captureNs) {}

    private final Env env;
    private final SpeakerEvents events;
    private final BrokerSearch search;
    private final List<BrokerLine> lines;
    private final SleepWatch sleep;
    private final ServerTime serverTime;
    private final Take take;
    private final Cues cues;
    private final Outbox outbox;
    private final Binding binding;
    private final boolean yields;
    private final Place place;
    private final RecentFrames recent = new RecentFrames();
    private final Lateness lateness = new Lateness();
    private final SilenceGate<Spoken> silence = new SilenceGate<>();
    private final Writer out = new Writer();
    private @Nullable Hearing hearing;
    private String token;
    private byte[] pass = new byte[0];
    private long room;
    private long version;
    private long grant;
    private Supply supply = Supply.IN_TIME;
    private long offeredNs;
    private long offeredAgeNs;
    private long mixAgeNs;
    private int mixVoices;
    private boolean holdsBack;
    private boolean onStage;
    private boolean mixes;
    private boolean givesWay;
    private long toldGrant;
    private int toldLanes;
    private long statusNs = Long.MIN_VALUE;
    private long wokeNs;
    private long vouchedFromNs = Long.MIN_VALUE;
    private long pingAtNs;
    private long spokenUs;
    private long tailAtNs;
    private int tailsLeft;
    private int laneInTurn;
    private boolean newestMayWait;
    private @Nullable Reason refusal;
    private long refusedNs;
    private long lastRefusedNs;
    private boolean ended;
    private boolean awaitsToken;

    /** Throws {@link IllegalArgumentException} for a token that names no room, or is too long. */
    public SpeakerMachine(Env env, Relay relay, String token, SpeakerOptions options, SpeakerEvents events) {
        this.env = env;
        this.events = events;
        this.token = checked(token);
        cues = new Cues(events);
        long source = options.source() != 0 ? options.source() : env.random().nextLong();
        lines = List.of(line(0, relay, source, options.origin()), line(1, relay, source, options.origin()));
        outbox = new Outbox(env, (message, lane) -> lines.get(lane).send(message));
        search = new BrokerSearch(env, relay, token, this::pointAt, this::onRefused);
        sleep = new SleepWatch(env);
        serverTime = new ServerTime(env, relay.trust(), search::doors);
        yields = options.yields();
        binding = new Binding(options.grant());
        place = new Place(yields);
        take = new Take(options.firstCount());
        wokeNs = Long.MIN_VALUE;
        hearing = options.grant() == SpeakerOptions.NO_GRANT || events.wantsOtherVoices()
                ? new Hearing(new OtherVoices(env, events, this::sendToBoth))
                : null;
    }

    /** Before the first tick: makes this a stage's mixer, which knows one of its brokers without asking a door. */
    public void mixBeside(Lane lane, Address broker, StageEvents mixer) {
        hearing = new Hearing(mixer);
        mixes = true;
        place.beMixer();
        pointAt(lane == Lane.A ? broker : null, lane == Lane.B ? broker : null);
    }

    /** Where its sequences start. It rises whenever this source is put ahead of another. */
    public long base() {
        return place.base();
    }

    /** For a mixer: whether the other should take over if it can. */
    public void giveWay(boolean should) {
        givesWay = should;
    }

    /** For a mixer: how many voices its mix has and how old it is, or would be if it were live. */
    public void describeMix(int voices, long ageNs) {
        mixVoices = voices;
        mixAgeNs = ageNs;
    }

    /** For a mixer: sends a voice the mix of the others. */
    public void sendTo(long voice, Frame others) {
        others.write(SpeakMessage.VOICE.start(out).varint(voice));
        sendToBoth(out);
    }

    /** For a live mixer, just before it closes. */
    public void handOver(LeftOff leftOff) {
        sendToBoth(leftOff.write(out));
    }

    /** In place of {@link #send}, for a silence through which a yielding source keeps its place. */
    public void skipSilence() {
        offeredNs = env.nowNs();
    }

    /** The grant that frames are sent under, or 0 without the floor. */
    public long grant() {
        return place.isLive() && !ended && !isBoundElsewhere() ? grant : 0;
    }

    /** Whether the last frame was left unsent only because this is a voice, and it was silent. */
    public boolean isSilenced() {
        return grant() != 0 && silence.isHolding();
    }

    /** The grant that it is bound to, or 0 if that is any, or the next and not yet known. */
    public long boundGrant() {
        return binding.grant();
    }

    /** From now on it speaks only under the grant of this number. A monitor stays one. */
    public void bindTo(long onlyGrant) {
        if (!isMonitor() && !ended) {
            binding.changeTo(onlyGrant);
            tellOfFloor();
        }
    }

    /** Whether the participant has the floor, and another of its sources is the one that is heard. */
    public boolean isYielding() {
        return place.isKeptOut() && grant != 0 && !isBoundElsewhere();
    }

    /** Whether the participant has the floor under a grant that this source must not speak under. */
    private boolean isBoundElsewhere() {
        return grant != 0 && !binding.allows(grant);
    }

    /** See {@link Lateness}. Its frames are still sent, unless a source that is in time takes over. */
    public boolean isLate() {
        return lateness.isLate();
    }

    /** In place of {@link #send}, for a frame that cannot be sent. It uses up its number, so that a recording shows the loss. */
    public void skipLost() {
        if (grant() != 0) {
            take.skip(grant, place.base(), env.nowNs());
        }
    }

    /** In place of {@link #send}, for a frame that is already too old to be played. */
    public void skipExpired() {
        skipLost();
        lateness.onFrame(false, env.nowNs());
    }

    /** The newest, which stands in for this token for a few minutes. Empty before the first status. */
    public byte[] pass() {
        return pass.clone();
    }

    /** Before the first tick: shows what an earlier speaker with this token was given. */
    public void resume(byte[] earlierPass) {
        pass = earlierPass.clone();
    }

    /** Null if the brokers have admitted nothing from this source or a twin of it since it last went live. */
    public @Nullable Aired aired() {
        return place.aired();
    }

    /** When a broker last answered, and so how recent {@link #aired} is. */
    public long statusNs() {
        return statusNs;
    }

    /** Takes the place of a twin in this process, which has been offered the frames so far. */
    public void succeed(SpeakerMachine former) {
        offeredNs = former.offeredNs;
        holdsBack = former.holdsBack;
    }

    /** For how long a twin could have been aired, and was not. */
    public long missedNs() {
        return place.missedNs();
    }

    /** In place of {@link #send}, for a frame that is withheld while {@link #aired} moves on. That is then watched closely. */
    public void holdBack() {
        pingAtNs = holdsBack ? pingAtNs : 0;
        holdsBack = true;
        offeredNs = env.nowNs();
    }

    /**
     * Sends the next frame.
     *
     * @param captureNs when it was captured, on {@link Env#nowNs()}
     * @return the frame as it was numbered, or null if it was not sent, for want of the floor
     * @throws IllegalArgumentException if the payload is over {@link Frame#MAX_PAYLOAD_BYTES}
     */
    public @Nullable Frame send(byte[] payload, int durationUs, long captureNs) {
        return send(payload, durationUs, captureNs, Track.NO_LEVEL);
    }

    /** The same with the sound's {@linkplain Track#level(int) level}. A voice of a stage then sends nothing while it is silent. */
    public @Nullable Frame send(byte[] payload, int durationUs, long captureNs, int level) {
        return offer(new Spoken(OWN_COUNT, 0, payload, durationUs, captureNs), level);
    }

    /** Sends a frame that already has a count and a place on a timeline, as an RTP packet does. */
    public @Nullable Frame send(long count, long mediaUs, byte[] payload, int durationUs, long captureNs) {
        return send(count, mediaUs, payload, durationUs, captureNs, Track.NO_LEVEL);
    }

    public @Nullable Frame send(long count, long mediaUs, byte[] payload, int durationUs, long captureNs, int level) {
        return offer(new Spoken(count, mediaUs, payload, durationUs, captureNs), level);
    }

    private @Nullable Frame offer(Spoken spoken, int level) {
        Frame.checkFits(spoken.payload, spoken.durationUs);
        long captureNs = spoken.captureNs;
        long count = spoken.count == OWN_COUNT ? take.nextCount() : spoken.count;
        if (count > Frame.MAX_SEQUENCE - place.base()) {
            throw new IllegalArgumentException("a count of " + count + " takes the sequence over 2^53");
        }
        offeredNs = env.nowNs();
        holdsBack = false;
        offeredAgeNs = Math.min(Timing.MAX_AGE_NS, Math.max(0, offeredNs - captureNs));
        if (!mixes) { // the other mixer would be as late, since it has the same voices
            lateness.onFrame(offeredAgeNs <= Lateness.IN_TIME_NS && !isLateAtBrokers(), offeredNs);
        }
        watchForSleep();
        if (grant() == 0 || captureNs < vouchedFromNs) {
            silence.dropHeld();
            return null;
        }
        if (!onStage || level == Track.NO_LEVEL) {
            silence.dropHeld();
            return emit(spoken, level);
        }
        Frame last = null;
        for (Spoken each : silence.pass(spoken, Track.dbfs(level), spoken.durationUs)) {
            // What leads up to a word has that word's level, or the relay would leave it out for the voices that are
            // talking.
            last = captureNs - each.captureNs < LONGEST_HELD_NS && each.captureNs >= vouchedFromNs
                    ? emit(each, level)
                    : null;
        }
        if (last == null && spoken.count != OWN_COUNT) {
            take.end(); // its counts go on through the silence
        }
        return last;
    }

    private Frame emit(Spoken spoken, int level) {
        boolean isNumbered = spoken.count != OWN_COUNT;
        long count = isNumbered ? spoken.count : take.nextCount();
        long mediaUs = isNumbered ? spoken.mediaUs : take.mediaUs(spoken.captureNs);
        byte[] payload = spoken.payload;
        int durationUs = spoken.durationUs;
        Frame frame = take.frame(grant, place.base(), count, mediaUs, payload, durationUs, spoken.captureNs, level);
        recent.add(frame, env.nowNs());
        newestMayWait = durationUs <= LONGEST_PAIRED_US && payload.length <= LARGEST_PAIRED_BYTES;
        recent.sendNewest(this::sendAudio);
        spokenUs += durationUs;
        tailsLeft = TAIL_REPEATS;
        tailAtNs = env.nowNs() + durationUs * 1000L + TAIL_INTERVAL_NS;
        return frame;
    }

    /**
     * Sends a message to the room's listeners. Its capture time is on {@link Env#nowNs()}.
     *
     * @param onResult is called once, and may be called before this returns
     * @return its number under the present grant, or 0 if it was refused at once
     */
    public long sendMessage(OutgoingMessage message, Consumer<SendResult> onResult) {
        return outbox.add(message, participantsGrant(), onResult);
    }

    /** The same for one of an app's several sources, which all send the app's messages under the app's numbers, from 1. */
    public void sendMessage(long underGrant, long number, OutgoingMessage message, Consumer<SendResult> onResult) {
        outbox.addNumbered(message, underGrant == participantsGrant() ? underGrant : 0, number, onResult);
    }

    /** Messages need the floor, but not the air: a monitor may send the captions for an encoder's sound. */
    private long participantsGrant() {
        return ended || (isBoundElsewhere() && !isMonitor()) ? 0 : grant;
    }

    /** Has the next frame say that its count or its timeline jumped, so that nobody waits for what lies between. */
    public void startTake() {
        take.end();
    }

    /** Whether a new token can undo this end. One whose key has been retired is refused as bad. */
    public static boolean isRenewable(Reason end) {
        return end == Reason.TOKEN_EXPIRED || end == Reason.BAD_TOKEN;
    }

    /**
     * Goes on after it has ended for its token. It stays the same source, so a device that has replaced it keeps the air.
     * Returns false, and does nothing, unless it ended so and the token is for the same participant and room.
     */
    public boolean renew(String newToken) {
        if (!awaitsToken || !TokenRoom.nameTheSame(token, checked(newToken))) {
            return false;
        }
        token = newToken;
        pass = new byte[0];
        refusal = null;
        toldGrant =
                toldGrant == 0 ? 0 : -1; // the application may or may not have taken the end for a loss of the floor
        ended = false;
        awaitsToken = false;
        lines.forEach(BrokerLine::redial);
        return true;
    }

    /** Says goodbye to the brokers. The floor stays with the participant until the API takes it away. */
    public void close() {
        awaitsToken = false;
        if (!ended) {
            ended = true;
            sendToBoth(take.sent().write(SpeakMessage.GOODBYE.start(out)));
            outbox.close();
        }
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        if (ended) {
            return;
        }
        try {
            int type = datagram.u8();
            long id = datagram.u64();
            if (type == Datagram.TIME) {
                serverTime.onTime(id, datagram);
                return;
            }
            for (BrokerLine line : lines) {
                if (line.owns(id)) {
                    onMessage(line, line.open(type, id, datagram));
                    return;
                }
            }
            search.onDatagram(from, type, id, datagram);
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
        }
    }

    @Override
    public long onTick() {
        if (ended) {
            return Long.MAX_VALUE;
        }
        long now = env.nowNs();
        watchForSleep();
        if (supply != supplyAt(now)) {
            supply = supplyAt(now);
            pingAtNs = 0;
        }
        if (now >= pingAtNs) {
            // A yielding source is weighed against its twins by its pings, and one that is due at once has news.
            boolean isRoutine = !yields && pingAtNs != 0;
            boolean quiet = spokenUs <= QUIET_US;
            spokenUs = 0;
            pingAtNs = now + pingIntervalNs();
            for (int lane = 0; lane < lines.size(); lane++) {
                ping(lane, isRoutine && (quiet || lines.get(lane).mayPair()), now);
            }
        }
        if (lines.get(0).isFar() || lines.get(1).isFar()) {
            serverTime.refresh(grant != 0); // the pings bring a tick often enough
        }
        if (tailsLeft > 0 && now >= tailAtNs) {
            tailsLeft--;
            tailAtNs = now + TAIL_INTERVAL_NS;
            recent.sendNewest(this::sendAudio);
        }
        int connected = (lines.get(0).isUp() ? 1 : 0) + (lines.get(1).isUp() ? 1 : 0);
        if (connected != toldLanes && (toldLanes > 0 || isPlaced())) {
            toldLanes = connected;
            events.onLanes(connected);
        }
        // Doors take a second to find that they cannot tell whether a room exists, so that refusal has to come again.
        long stoodNs = (refusal == Reason.NO_SUCH_ROOM ? lastRefusedNs : now) - refusedNs;
        if (refusal != null && connected == 0 && stoodNs > REFUSAL_STANDS_NS) {
            end(refusal);
        }
        long next = Math.min(pingAtNs, tailsLeft > 0 ? tailAtNs : Long.MAX_VALUE);
        next = yields && supply != Supply.IDLE ? Math.min(next, offeredNs + IDLE_AFTER_NS + 1) : next;
        next = Math.min(next, outbox.onTick());
        next = Math.min(
                next, search.onTick(!lines.get(0).isCurrent() && !lines.get(1).isCurrent()));
        return Math.min(next, Math.min(lines.get(0).onTick(), lines.get(1).onTick()));
    }

    private void ping(int lane, boolean wouldRest, long nowNs) {
        int voices = mixes ? mixVoices : nowNs - offeredNs > IDLE_AFTER_NS ? 0 : 1;
        long ageNs = voices == 0 ? 0 : mixes ? mixAgeNs : offeredAgeNs;
        Offer offer = new Offer((nowNs - ageNs) / 1000, voices);
        boolean defers = isMonitor() || place.defers(lane, nowNs);
        lines.get(lane)
                .ping(
                        out,
                        wouldRest,
                        rests -> new SpeakMessage.Ping(
                                place.base(),
                                supply,
                                rests,
                                defers,
                                hearing != null,
                                place.isAlone(lane, rests, nowNs),
                                offer,
                                take.sent(),
                                !mixes));
    }

    private boolean isLateAtBrokers() {
        BrokerLine a = lines.get(0);
        BrokerLine b = lines.get(1);
        return (a.findsLate() || b.findsLate()) && a.findsLate() == a.isUp() && b.findsLate() == b.isUp();
    }

    private Supply supplyAt(long nowNs) {
        if (yields && (nowNs - offeredNs > IDLE_AFTER_NS || isBoundElsewhere())) {
            return Supply.IDLE;
        }
        return lateness.isLate() || givesWay ? Supply.LATE : Supply.IN_TIME;
    }

    private long pingIntervalNs() {
        boolean waits = isPlaced() ? supply != Supply.IDLE && (holdsBack || isYielding()) : yields && room != 0;
        return waits || mixes ? WAITING_PING_INTERVAL_NS : PING_INTERVAL_NS;
    }

    /** Whether the brokers have said if it is this source or another that is heard. */
    private boolean isPlaced() {
        return place.isLive() || place.isKeptOut() || (isMonitor() && room != 0);
    }

    private boolean isMonitor() {
        return binding.isToNone();
    }

    /** Throws {@link IllegalArgumentException} for a token that is too long. */
    public static String checked(String token) {
        if (token.getBytes(StandardCharsets.UTF_8).length > SpeakMessage.MAX_TOKEN_BYTES) {
            throw new IllegalArgumentException("a token may have at most " + SpeakMessage.MAX_TOKEN_BYTES + " bytes");
        }
        return token;
    }

    private byte[] tokenBytes() {
        return token.getBytes(StandardCharsets.UTF_8);
    }

    private boolean fitsHello(Origin origin) {
        return tokenBytes().length + origin.toBytes().length <= SpeakMessage.TOKEN_PIECE_BYTES;
    }

    private BrokerLine line(int lane, Relay relay, long source, Origin origin) {
        return new BrokerLine(
                env,
                relay.trust(),
                this::tokenBytes,
                () -> new SpeakMessage.Hello(
                        fitsHello(origin) ? token : "",
                        pass,
                        source,
                        yields,
                        place.base(),
                        place.defersAtFirst(lane, lines.get(1 - lane).isUp(), env.nowNs()),
                        fitsHello(origin) ? 0 : tokenBytes().length,
                        origin),
                () -> {
                    place.onNewSession(lane, lines.get(1 - lane).isUp(), env.nowNs());
                    forgetClock(lane);
                    outbox.onNewSession(lane);
                });
    }

    private void onMessage(BrokerLine line, @Nullable Reader in) {
        if (in == null) {
            return;
        }
        SpeakMessage type = in.choice(SpeakMessage.values());
        switch (type) {
            case STATUS -> onStatus(line, SpeakMessage.Status.read(in));
            case RECEIPT -> outbox.onReceipt(lines.indexOf(line), SpeakMessage.Receipt.read(in));
            case LATE -> line.onLate();
            case MISSING -> recent.resend(in.varint(), in.varint(), line::send);
            case CAST, VOICE, LEFT_OFF -> {
                watchForSleep();
                if (hearing != null) {
                    hearing.onMessage(lines.indexOf(line), type, in, env.nowNs());
                }
            }
            case REFUSED -> {
                Reason reason = in.choice(Reason.values());
                if (reason == Reason.REPLACED && place.onReplaced(lines.indexOf(line), env.nowNs())) {
                    end(reason);
                } else {
                    onRefused(reason);
                }
                line.onRefused(); // afterwards, so that this broker gets any goodbye too
            }
            default -> throw new MalformedException("not a message from a broker");
        }
    }

    private void onStatus(BrokerLine line, SpeakMessage.Status status) {
        // A broker that is behind may take the token for an ended room of the same name. Its word counts for nothing.
        if (status.room() < room) {
            line.onRefused();
            return;
        }
        int lane = lines.indexOf(line);
        BrokerLine other = lines.get(1 - lane);
        if (room != 0 && status.room() > room) {
            other.redial();
        }
        pingAtNs = room == 0 ? 0 : pingAtNs; // a broker may wait for the first ping before it gives a base
        room = status.room();
        statusNs = env.nowNs();

        // Once a broker has read our clock again, it would take a frame from before a sleep for a fresh one.
        watchForSleep();
        vouchedFromNs = wokeNs;
        recent.forgetCapturedBefore(vouchedFromNs);
        long readNs = env.nowNs();
        SpeakMessage.CLOCK.start(out).u64(status.askedNs()).varint(readNs / 1000);
        line.send(serverTime.tell(out, readNs));

        line.onStatus(status);
        refusal = null;
        pass = status.pass();
        long base = place.base();
        boolean deferred = place.defers(1 - lane, env.nowNs());
        place.onStatus(lane, status, other.isUp(), pingIntervalNs(), env.nowNs());
        if (place.base() > base || (deferred && !place.defers(1 - lane, env.nowNs()))) {
            pingAtNs = 0; // the other broker must hear of it
        }
        if (status.version() >= version) {
            if (status.leased() || status.version() > version) { // or it would undo what a door has said
                pointAt(
                        lines.get(0).leadsTo(status.otherA()) ? null : status.brokerA(),
                        lines.get(1).leadsTo(status.otherB()) ? null : status.brokerB());
            }
            version = status.version();
            grant = status.grant();
            onStage = status.onStage();
            binding.onGrant(grant);
        }
        binding.onStatus(status);
        outbox.onStatus(status.takesMessages());
        cues.onStatus(status, env.nowNs());
        tellOfFloor();
    }

    private void tellOfFloor() {
        if (grant() != toldGrant) {
            toldGrant = grant();
            events.onFloor(toldGrant);
        }
    }

    private void pointAt(@Nullable Address brokerA, @Nullable Address brokerB) {
        if (brokerA != null && lines.get(0).pointAt(brokerA)) {
            place.onNewBroker(0, env.nowNs());
        }
        if (brokerB != null && lines.get(1).pointAt(brokerB)) {
            place.onNewBroker(1, env.nowNs());
        }
    }

    private void onRefused(Reason reason) {
        if (reason == Reason.ROOM_ENDED || reason == Reason.REMOVED) {
            end(reason);
        } else if (reason != Reason.UNAVAILABLE && reason != Reason.OVERLOADED) {
            refusedNs = refusal == null ? env.nowNs() : refusedNs;
            lastRefusedNs = env.nowNs();
            refusal = reason;
        }
    }

    private void forgetClock(int lane) {
        if (hearing != null) {
            hearing.forgetClock(lane, env.nowNs());
        }
    }

    private void watchForSleep() {
        if (sleep.mayHaveSlept()) {
            wokeNs = env.nowNs();
            serverTime.forget();
            forgetClock(0);
            forgetClock(1);
            pingAtNs = 0;
        }
    }

    /** Each datagram repeats the frames before it. Crowded brokers get them in turn, so one lane still has each frame at once. */
    private void sendAudio(Writer message) {
        laneInTurn = 1 - laneInTurn;
        for (int lane = 0; lane < lines.size(); lane++) {
            if (lane == laneInTurn || !newestMayWait || !lines.get(lane).mayPair()) {
                lines.get(lane).sendToFormerToo(message);
            }
        }
    }

    private void sendToBoth(Writer message) {
        lines.get(0).sendToFormerToo(message);
        lines.get(1).sendToFormerToo(message);
    }

    private void end(Reason reason) {
        close();
        awaitsToken = isRenewable(reason);
        events.onEnded(reason);
    }
}
