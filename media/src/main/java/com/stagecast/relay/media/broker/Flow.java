package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.ReplayWindow;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A standing permission to forward one connection's audio. The broker's hub opens it after admitting a frame, and closes it before
 * anything changes that the admission rested on. While it is open, a {@link Forwarder} passes on each new frame of the same
 * grant, and leaves all else to the hub.
 *
 * <p>It is the one object that the two threads share, and neither waits for the other. Its {@link State} says which of them may touch
 * its other fields, and the connection's session, clock and allowance.
 */
final class Flow {
    final Connection connection;
    volatile long patienceNs = Triage.WITHOUT_FLOOR_NS;
    volatile Address peer;

    /** Whether {@link Triage} made the hole before the next frame. Asking for those would only bring the work back. */
    volatile boolean wasShed;

    private final AtomicReference<State> state = new AtomicReference<>(State.CLOSED);
    private final Env env;

    private final Session session;
    private final PeerClock clock;
    private final Allowance allowance;
    private final Witness witness;
    private final long room;
    private final ReplayWindow admitted = new ReplayWindow();

    private volatile long shedNs;
    private Tenures.@Nullable Tenure tenure;

    private Link[] bridges = {};
    private @Nullable RecordedRoom recorded;
    private long recording;
    /** Only of a recorded room. */
    private @Nullable FrameBuffer newest;

    private @Nullable TrackLabel label;
    private long grant;
    private long epoch;
    private long creditNs;
    private long leewayNs;
    private long heardNs;
    private long newestMediaUs;
    private long expiresNs;
    private long bytes;
    private boolean hasForwarded;
    private boolean sounded;

    /** After each message that the hub has had, it gets one of audio too, by which it keeps its pulses and its word on lateness true. */
    private boolean owesSample;

    /** Always the hub's. */
    private boolean isPermitted;

    private enum State {
        /** The hub has it. Only the hub leaves this state. */
        CLOSED,
        /** Nobody has it, and either thread may take it. */
        OPEN,
        /** The forwarder has it, for one datagram. */
        BUSY,
        /** The same, and it is closed after that datagram. */
        CLOSING
    }

    Flow(Env env, Connection connection, Allowance allowance, Witness witness) {
        this.env = env;
        this.connection = connection;
        this.allowance = allowance;
        this.witness = witness;
        session = connection.session;
        peer = session.peer();
        clock = connection.clock;
        room = connection.microphone.room;
    }

    /** For the hub, between {@link #suspend} and {@link #resume}. */
    void open(
            long underGrant,
            @Nullable TrackLabel ifVoice,
            Tenures.Tenure inTenure,
            long inEpoch,
            Link[] subscribers,
            @Nullable RecordedRoom ifRecorded) {
        recorded = ifRecorded;
        recording = ifRecorded == null ? 0 : ifRecorded.flag();
        grant = underGrant;
        label = ifVoice;
        tenure = inTenure;
        epoch = inEpoch;
        bridges = subscribers;
        isPermitted = true;
    }

    /** Ends a {@link #suspend} that has said yes. */
    void resume() {
        if (isPermitted) {
            creditNs = connection.wall.creditNs();
            leewayNs = Leeway.wantedNs(bridges);
            connection.microphone.copyAdmittedTo(admitted);
            state.set(State.OPEN);
        }
    }

    /**
     * Once it returns, no frame that is captured later is admitted, and the barrier will wait for all that were.
     */
    void close() {
        isPermitted = false;
        suspend();
    }

    /** Says whether the hub has the flow, which it does not while the forwarder is in the middle of a datagram. */
    boolean suspend() {
        if (state.updateAndGet(old -> old == State.OPEN || old == State.CLOSED ? State.CLOSED : State.CLOSING)
                == State.CLOSING) {
            mayPlayUntil(env.nowNs() + Timing.MAX_AGE_NS + leewayNs);
            return false;
        }
        report();
        return true;
    }

    /** Brings the hub's records up to date, unless the forwarder has the flow just now. */
    void collect() {
        boolean wasOpen = state.compareAndSet(State.OPEN, State.CLOSED);
        if (state.get() == State.CLOSED) {
            report();
        }
        if (wasOpen) {
            state.set(State.OPEN);
        }
    }

    private void report() {
        connection.heardNs = Math.max(connection.heardNs, Math.max(heardNs, shedNs));
        if (hasForwarded) {
            connection.microphone.onFlowed(admitted, newestMediaUs, bytes, sounded);
            sounded = false;
            mayPlayUntil(expiresNs);
            hasForwarded = false;
            bytes = 0;
        }
        if (newest != null) {
            Objects.requireNonNull(recorded).onAired(connection.microphone.speaker, newest);
            newest = null;
        }
    }

    private void mayPlayUntil(long untilNs) {
        witness.onAdmitted(room, untilNs);
        Objects.requireNonNull(tenure).onAdmitted(untilNs);
    }

    /** A datagram was dropped unopened. The speaker counts as heard, or its backup would take over for a silence of this broker's making. */
    void onShed(Address from, long nowNs) {
        wasShed = true;
        if (from.equals(peer)) {
            shedNs = nowNs;
        }
    }

    /** For the forwarder, which has read the time and the lease beforehand. If it says yes, {@link #leave} must follow. */
    boolean enter() {
        return state.compareAndSet(State.OPEN, State.BUSY);
    }

    void leave() {
        if (!state.compareAndSet(State.BUSY, State.OPEN)) {
            state.set(State.CLOSED);
        }
    }

    @Nullable
    Reader unseal(Reader datagram) {
        return session.open(datagram);
    }

    /** Says whether that was all that the message called for. */
    boolean forward(Reader message, Forwarder thread, long nowNs) {
        boolean isAudio = message.u8() == SpeakMessage.FRAMES.tag();
        if (isAudio && owesSample) {
            owesSample = false;
            return false;
        }
        owesSample = !isAudio || !forwardFrames(message, thread, nowNs);
        return !owesSample;
    }

    private boolean forwardFrames(Reader message, Forwarder thread, long nowNs) {
        if (!allowance.trySpend(nowNs)) {
            return false;
        }
        heardNs = nowNs;
        FrameBuffer frame = thread.frame;
        while (message.remaining() > 0) {
            frame.read(message, clock, nowNs).shiftCapture(creditNs, nowNs);
            if (admitted.isNew(frame.sequence())) {
                if (!isRoutine(frame, nowNs) || !allowance.trySpend(nowNs)) {
                    return false;
                }
                if (frame.sequence() > admitted.highest() + 1 && !frame.startsTake() && !wasShed) {
                    thread.hub.onHole(connection, admitted.highest() + 1, frame.sequence() - 1);
                }
                frame.eraseTalking(); // no mixer has a flow
                Leeway.give(frame, leewayNs, thread.leaseAskedNs());
                onAdmitted(frame);
                if (label != null) {
                    label.put(frame, thread.scratch);
                }
                thread.send(room, frame.inRecording(recording), epoch, bridges, nowNs);
            }
        }
        return true;
    }

    /** The hub files a checkpoint at each step of the sequence, and a recording has a run for each take, which no frame may overtake. */
    private boolean isRoutine(FrameBuffer frame, long nowNs) {
        return frame.grant() == grant
                && frame.sequence() / Checkpoint.STEP == admitted.highest() / Checkpoint.STEP
                && !frame.isTooOld(nowNs)
                && (recorded == null || (!frame.startsTake() && frame.sequence() <= admitted.highest() + 1));
    }

    private void onAdmitted(FrameBuffer frame) {
        if (wasShed) {
            wasShed = false;
        }
        admitted.add(frame.sequence());
        newestMediaUs = frame.sequence() == admitted.highest() ? frame.mediaUs() : newestMediaUs;
        expiresNs = Math.max(expiresNs, frame.silentAtNs());
        bytes += frame.payloadBytes();
        sounded = sounded || !frame.isSilent();
        hasForwarded = true;
        if (recorded != null && frame.sequence() == admitted.highest()) {
            newest = Objects.requireNonNullElseGet(newest, FrameBuffer::new)
                    .set(frame)
                    .inRecording(recording);
        }
    }
}
