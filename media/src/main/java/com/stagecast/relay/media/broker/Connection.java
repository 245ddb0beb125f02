package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.speak.Lateness;
import com.stagecast.relay.protocol.speak.Offer;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.speak.Supply;
import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.time.WallCredit;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** One speaker's session at a broker. */
final class Connection {
    /** Allows frames of 2.5 ms, each sent again once, and the pings beside them. */
    private static final long MESSAGE_COST_NS = Timing.SECOND / 1000;

    /** How long an address has to echo the status that it was sent. */
    private static final long TRIAL_NS = Timing.SECOND;

    /** An edge hands its pass on to a browser only now and then, so it must be new whenever that is. */
    private static final long HANDED_ON_PASS_MS = 1000;

    /** A source that has sent nothing for this long, not even a ping, no longer keeps another out. */
    static final long DEAD_AFTER_NS = 300 * Timing.MS;

    /** A main source that took the air back sooner could cost a gap each time that its link fails again. */
    private static final long STEADY_AFTER_NS = 2 * Timing.SECOND;

    /** A source that is better for a shorter time may only be ahead of the other in a backlog, or at the start of a sound. */
    private static final long BETTER_FOR_NS = 150 * Timing.MS;

    /** A source is overdue this long before it counts as dead, which leaves time to renew a lease in between. */
    private static final long OVERDUE_BEFORE_NS = 100 * Timing.MS;

    /** The longest trip that the promises allow for. */
    private static final long FARTHEST_NS = 100 * Timing.MS;

    final Session session;
    final Claims claims;
    final SpeakMessage.Hello hello;
    final Microphone microphone;
    final long openedNs;
    final PeerClock clock = new PeerClock();

    /** Counts the frames that have expired by the time they get here. */
    final Lateness expiry = new Lateness();

    final Arrival arrival = new Arrival();
    final WallCredit wall = new WallCredit(clock);
    final Flow flow;
    long heardNs;
    Supply supply;
    boolean rests;
    boolean defers;
    boolean hears;

    boolean statesLevels;
    boolean knowsMessages;

    /** The cell of the door that answers its speaker quickest, or empty if it has not said. */
    String nearestCell = "";

    /** Whether it has waited behind a source that had audio. */
    boolean hasWaited;

    /** Whether this is an application that a later one may have replaced at the other broker. */
    boolean mayBeReplaced;

    /** The highest base that its source has shown, or has been sent. */
    long shownBase;

    boolean wasAnswered;
    boolean hasPinged;

    /** Whether its pings say what audio it has, and whether it is {@link #alone}. */
    boolean offers;

    boolean alone;

    /** Whether it was ready to take the air when it last pinged, and the live source has not been numbered past it since. */
    boolean isContender;

    private final Allowance allowance = new Allowance(MESSAGE_COST_NS, Timing.SECOND);
    private final long deadAfterNs;
    private @Nullable Address onTrial;
    private long trialAskedNs;
    private @Nullable SpeakerPass pass;
    private boolean sureOfRoom;
    private long falteredNs;
    private long audioNs = Long.MIN_VALUE;
    private boolean saysLate;
    private long aliveSinceNs;
    private long lastFrameNs;
    private long echoedNs;
    private long overtakenNs = Long.MIN_VALUE;
    private long betterSinceNs = Long.MAX_VALUE;

    Connection(
            Session session, Claims claims, SpeakMessage.Hello hello, Microphone microphone, Witness witness, Env env) {
        long nowNs = env.nowNs();
        this.session = session;
        this.claims = claims;
        this.hello = hello;
        shownBase = microphone.numbering.isPlausible(hello.base()) ? hello.base() : 0;
        defers = hello.yields() && hello.defers();
        mayBeReplaced = !hello.yields() && hello.defers();
        boolean idle = defers || (hello.yields() && hello.base() == 0);
        supply = idle ? Supply.IDLE : Supply.IN_TIME; // until its first ping
        this.microphone = microphone;
        openedNs = nowNs;
        aliveSinceNs = nowNs;
        deadAfterNs = microphone.speaker.equals(Names.STAGE) ? Cast.MIXER_DEAD_AFTER_NS : DEAD_AFTER_NS;
        heardNs = nowNs;
        echoedNs = nowNs;
        falteredNs = nowNs;
        flow = new Flow(env, this, allowance, witness);
    }

    /** Whether its source was live at the other broker when it dialled this one. */
    boolean cameOnAir() {
        return hello.base() != 0 && !hello.defers();
    }

    void onHeard(long nowNs) {
        falteredNs = isInTime(nowNs) ? falteredNs : nowNs;
        if (!isAlive(nowNs)) {
            betterSinceNs = Long.MAX_VALUE;
            aliveSinceNs = nowNs;
        }
        heardNs = nowNs;
    }

    boolean isAlive(long nowNs) {
        return nowNs - heardNs < deadAfterNs + (rests ? SpeakMessage.Ping.REST_NS : 0);
    }

    /** Without a break, which shows that the broker itself was neither paused nor deaf. */
    boolean hasBeenHeardSince(long ns) {
        return aliveSinceNs <= ns;
    }

    boolean isLate() {
        return saysLate || expiry.isLate();
    }

    /** An encoder that pauses its transmission in a silence still sends every 400 ms. */
    boolean hadAudio(long nowNs) {
        return audioNs > nowNs - Timing.SECOND;
    }

    /** Whether it is only there to hear the other voices of a stage. */
    boolean onlyHears() {
        return hears && audioNs == Long.MIN_VALUE;
    }

    /** A player's monitor is here with or without a stage, and is no source. */
    boolean isMonitor() {
        return defers && onlyHears();
    }

    boolean isInTime(long nowNs) {
        return supply == Supply.IN_TIME && isAlive(nowNs);
    }

    /** Whether this is an app's main source, well for long enough, and the other its backup. */
    boolean takesBackFrom(Connection other, long nowNs) {
        Origin own = hello.origin();
        Origin its = other.hello.origin();
        return own.isSameApp(its) && its.backup() && !own.backup() && nowNs - falteredNs >= STEADY_AFTER_NS;
    }

    /**
     * A token only names a room, and a broker that is cut off may take the name for a room that has ended. It is
     * sure if it held its lease as the speaker came, or once the room has outlived a lease that was asked for since.
     */
    boolean isSureOfRoom() {
        return sureOfRoom;
    }

    void confirmRoom() {
        pass = sureOfRoom ? pass : null;
        sureOfRoom = true;
    }

    void onPing(SpeakMessage.Ping ping, long nowNs) {
        supply = hello.yields() ? ping.supply() : Supply.IN_TIME;
        saysLate = ping.supply() == Supply.LATE;
        audioNs = supply == Supply.IDLE ? audioNs : heardNs;
        defers = hello.yields() && ping.defers();
        mayBeReplaced = !hello.yields() && ping.defers();
        hasPinged = true;
        rests = ping.rests();
        hears = ping.hears();
        knowsMessages = ping.knowsMessages();
        shownBase = Math.max(shownBase, microphone.numbering.isPlausible(ping.base()) ? ping.base() : 0);
        alone = ping.alone();
        Offer offer = ping.offer();
        offers = offer != null;
        if (offer != null && clock.isKnown()) {
            arrival.set(
                    supply == Supply.IDLE ? 0 : offer.voices(),
                    nowNs - clock.earliestLocalNs(offer.captureUs(), nowNs) - wall.creditNs());
        } else if (supply == Supply.IDLE) {
            arrival.forget();
        }
    }

    /** For each new frame. A mixer's say nothing, since it goes on sending for a while when it gets no voices. */
    void onFrame(FrameHead frame, long nowNs) {
        long ageNs = nowNs - frame.captureNs();
        lastFrameNs = nowNs;
        expiry.onFrame(microphone.isMixed ? ageNs <= Lateness.IN_TIME_FOR_MIX_NS : !frame.isTooOld(nowNs), nowNs);
        if (clock.isKnown() && !microphone.speaker.equals(Names.STAGE)) {
            arrival.set(1, ageNs);
        }
    }

    /** Takes whether its audio arrives better than the live source's just now. */
    void compare(boolean isBetter, long nowNs) {
        betterSinceNs = isBetter ? Math.min(betterSinceNs, nowNs) : Long.MAX_VALUE;
    }

    /** An application may have muted after one late frame, so only the time until its last frame counts against it. */
    boolean hasProvedBetter(Connection live, long nowNs) {
        long forNs = live.isDeafMixer() ? 0 : BETTER_FOR_NS;
        return betterSinceNs <= (live.hello.yields() ? nowNs : live.lastFrameNs) - forNs;
    }

    /** A mixer that pings on, and has stopped echoing the answers, lacks a voice for that reason and not by chance. */
    private boolean isDeafMixer() {
        return microphone.speaker.equals(Names.STAGE) && heardNs - echoedNs > deadAfterNs;
    }

    /** For an application: its audio is late, and that of the backup on air is not. */
    void onOvertaken(long nowNs) {
        overtakenNs = nowNs;
    }

    boolean wasLatelyOvertaken(long nowNs) {
        return overtakenNs > nowNs - STEADY_AFTER_NS;
    }

    /** What distance alone adds to the age of its audio. */
    long distanceNs() {
        return Math.min(clock.bestRttNs() / 2, FARTHEST_NS);
    }

    /** By then a source that is well has been heard again. */
    long overdueAtNs() {
        return heardNs + deadAfterNs - OVERDUE_BEFORE_NS + (rests ? SpeakMessage.Ping.REST_NS : 0);
    }

    /** For each status, so that the pass is renewed for as long as the speaker is here. */
    byte[] pass(NodeContext context) {
        long wallMs = context.env().wallMs();
        if (pass == null || pass.isOlderThan(hello.yields() ? HANDED_ON_PASS_MS : Renewal.SOONEST_MS, wallMs)) {
            pass = SpeakerPass.issue(context.coreKey(), hello.token(), microphone.room, sureOfRoom, wallMs);
        }
        return pass.toBytes();
    }

    /** A status that answers a ping from a new address doubles as its challenge. */
    void onStatusSent(Address to, SpeakMessage.Status status) {
        long askedNs = status.askedNs();
        wasAnswered = true;
        shownBase = Math.max(shownBase, status.base());
        if (!to.equals(session.peer()) && (!to.equals(onTrial) || askedNs - trialAskedNs > TRIAL_NS)) {
            onTrial = to;
            trialAskedNs = askedNs;
        }
    }

    /** Only an address that has echoed a status is sent anything that it did not ask for. */
    void onClock(Address from, long askedNs, long readingUs, long nowNs) {
        if (from.equals(onTrial) && askedNs == trialAskedNs) {
            session.moveTo(from);
            flow.peer = from;
            onTrial = null;
        }
        echoedNs = nowNs;
        clock.onAnswer(askedNs, readingUs, nowNs);
    }

    /** Charges one message or admitted frame, and says whether the speaker is within 1,000 of them a second. */
    boolean spend(long nowNs) {
        return allowance.trySpend(nowNs);
    }
}
