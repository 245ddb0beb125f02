package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.TwinProgress;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.speak.Aired;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One encoder's audio on its way to the brokers. */
public final class Source implements Session, SpeakerEvents {
    /** An encoder that pauses its transmission in a silence still sends every 400 ms. */
    private static final long UNHEARD_NS = Timing.SECOND;

    private final Env env;
    private final Owner owner;
    private final SpeakerMachine speaker;
    private final List<Runnable> cleanups = new ArrayList<>();
    private final long twins;
    private final boolean hearsTracks;

    private Consumer<Frame> otherVoices = _ -> {};
    private RtpStream stream = new RtpStream();
    private @Nullable Consumer<Source> ready;
    private long unheardAtNs = Long.MAX_VALUE; // for RTP, which has a way of its own
    private boolean hasBegun;
    private boolean stalled;
    private boolean hasLane;
    private boolean onAir;
    private boolean retired;
    private boolean ended;

    record Owner(long room, String participant, Client client, Signer signer) {}

    /** Signs the receipt that lets this speaker in at another edge. The brokers go by the pass. */
    interface Signer {
        void sign(Consumer<byte[]> done);
    }

    Source(
            Ports.Opened port,
            Relay relay,
            Credential credential,
            SpeakerOptions options,
            Owner owner,
            Consumer<Source> ready) {
        this.env = port.env();
        this.owner = owner;
        this.ready = ready;
        twins = options.source();
        hearsTracks = options.grant() == SpeakerOptions.NO_GRANT_NOR_MIX;

        speaker = new SpeakerMachine(env, relay, credential.token(), options, this);
        speaker.resume(credential.pass());
        port.start().accept(speaker);
        cleanups.add(port.close());
    }

    /** Sends an Opus packet that was captured at this time on the server's clock, with the level that its client states. */
    public void send(byte[] packet, long captureNs, int level) {
        int durationUs = durationUs(packet);
        if (durationUs == 0) {
            speaker.skipLost();
            return;
        }
        boolean broughtAudio = bringsAudio();
        hasBegun = true;
        stalled = false;
        if (captureNs <= env.nowNs() - Timing.MAX_AGE_NS) {
            speaker.skipExpired(); // the brokers would drop it, and yet keep a backup waiting for it
            env.counters().dropped("ingest_too_old").increment();
        } else {
            count(speaker.send(packet, durationUs, Math.min(captureNs, env.nowNs()), level));
        }
        if (broughtAudio != bringsAudio()) {
            owner.client().onChanged();
        }
    }

    /** Whether its WebSocket brings nothing at all, not even the answers that a client sends in a silence. */
    public void setStalled(boolean now) {
        stalled = now;
    }

    /** The next RTP packet is due. */
    void expectPacket() {
        unheardAtNs = env.nowNs() + UNHEARD_NS;
    }

    /** Sends an RTP packet whose payload type is that of Opus. */
    void send(RtpPacket packet) {
        if (durationUs(packet.payload()) > 0) {
            boolean waited = stream.isWaiting();
            boolean broughtAudio = bringsAudio();
            hasBegun = true;
            expectPacket();
            stream.offer(packet, aired(), speaker.missedNs(), this::send);
            if (speaker.grant() == 0) {
                stream.forgetCounts();
            }
            if (stream.isWaiting()) {
                speaker.holdBack();
                env.counters().dropped("ingest_no_floor").increment();
            } else if (stream.isHolding()) {
                speaker.holdBack();
            }
            if (waited != stream.isWaiting()) {
                onFloor(speaker.grant());
            } else if (broughtAudio != bringsAudio()) {
                owner.client().onChanged();
            }
        } else if (packet.payload().length == 0) { // any other was meant as audio, and leaves a hole
            skip(packet);
        }
    }

    /** Takes the place of a source of the same packets, and so knows which frames on air are its own. */
    void succeed(Source former) {
        stream = former.stream;
        speaker.succeed(former.speaker);
        former.retired = true;
        former.setOnAir(false);
        onFloor(speaker.grant());
    }

    /** For whoever can measure the way that its packets take. */
    RtpStream stream() {
        return stream;
    }

    /** See {@link RtpStream#turnsTo}. */
    boolean turnsTo(RtpPacket packet) {
        return stream.turnsTo(packet, aired());
    }

    void onNewEncoder() {
        stream.onNewEncoder();
    }

    /** See {@link Senders.Air#isKnownSince}. */
    boolean hasWordSince(long timeNs) {
        boolean has = speaker.statusNs() >= timeNs;
        if (!has) {
            speaker.holdBack();
        }
        return has;
    }

    /** Its time is the encoder's own. */
    @Nullable
    Aired aired() {
        Aired aired = speaker.aired();
        return aired == null
                ? null
                : new Aired(aired.count(), aired.mediaUs() % TwinProgress.START_US, aired.stillNs());
    }

    long nowNs() {
        return env.nowNs();
    }

    /** For a packet of the audio's own RTP stream that carries something else. */
    void skip(RtpPacket packet) {
        stream.onSkipped(packet);
    }

    private void send(RtpStream.Place place) {
        if (place.followsBreak()) {
            speaker.startTake();
        }
        RtpPacket packet = place.packet();
        long mediaUs = place.mediaUs() + (RtpPort.isOfTwins(twins) ? TwinProgress.START_US : 0);
        count(speaker.send(
                place.count(), mediaUs, packet.payload(), packet.durationUs(), place.captureNs(), packet.level()));
    }

    @Override
    public Status status() {
        boolean yielding = speaker.isYielding() || (speaker.grant() != 0 && stream.isWaiting());
        boolean reachesRoom = hasLane && onAir && !isUnheard();
        return Status.ofSpeaker(
                owner.room(),
                owner.participant(),
                !hasLane,
                reachesRoom,
                hasLane && yielding,
                speaker.isLate(),
                hasLane && bringsAudio(),
                speaker.boundGrant());
    }

    private boolean bringsAudio() {
        return hasBegun && !isUnheard();
    }

    private boolean isUnheard() {
        return stalled || env.nowNs() >= unheardAtNs || speaker.isLate();
    }

    @Override
    public void renew(Renewed done) {
        owner.signer().sign(receipt -> done.accept(receipt, speaker.pass()));
    }

    @Override
    public void bindTo(long grant) {
        long before = speaker.boundGrant();
        speaker.bindTo(grant);
        if (speaker.boundGrant() != before) {
            owner.client().onChanged();
        }
    }

    @Override
    public void sendMessage(long grant, long number, OutgoingMessage message, Consumer<SendResult> onResult) {
        speaker.sendMessage(grant, number, message, onResult);
    }

    @Override
    public void close() {
        end(null, 0);
    }

    /** Whether it is a monitor that takes the other voices from this server, one by one. */
    public boolean hearsTracks() {
        return hearsTracks;
    }

    /** Where a monitor's mix goes. */
    public void playTo(Consumer<Frame> client) {
        otherVoices = client;
    }

    @Override
    public void onOtherVoices(Frame frame) {
        otherVoices.accept(frame);
    }

    @Override
    public void onLanes(int connected) {
        hasLane = connected > 0;
        Consumer<Source> waiting = ready;
        if (connected > 0 && waiting != null) {
            ready = null;
            waiting.accept(this);
        } else if (connected == 0) {
            owner.client().onChanged();
        }
    }

    @Override
    public void onCue(Cue cue, long atNs) {
        owner.client().onChanged();
    }

    @Override
    public void onFloor(long grant) {
        setOnAir(grant != 0 && !stream.isWaiting() && !retired && !ended);
        owner.client().onChanged();
    }

    @Override
    public void onEnded(Reason reason) {
        end(reason, 0);
    }

    boolean isOnAir() {
        return onAir;
    }

    /** Its encoder would not learn of its end, and so would never come back. */
    boolean isPlainRtp() {
        return twins != 0;
    }

    /** Whether a later source of the same packets has taken its place. */
    boolean isRetired() {
        return retired;
    }

    /** Whether it is still on its way to taking that one's place. */
    boolean repeats(Source earlier) {
        return ready != null && isPlainRtp() && twins == earlier.twins;
    }

    boolean isSameSpeaker(Source other) {
        return owner.room() == other.owner.room() && owner.participant().equals(other.owner.participant());
    }

    void whenEnded(Runnable cleanup) {
        cleanups.add(cleanup);
    }

    void endIfUnconnected(int retryMs) {
        if (ready != null) {
            end(Reason.UNAVAILABLE, retryMs);
        }
    }

    void end(@Nullable Reason reason, int retryMs) {
        if (!ended) {
            ended = true;
            ready = null;
            speaker.close();
            setOnAir(false);
            cleanups.forEach(Runnable::run);
            owner.client().onEnded(reason, retryMs);
        }
    }

    /** A drain looks at this gauge, since the node's end would silence the room. */
    private void setOnAir(boolean now) {
        if (now != onAir) {
            onAir = now;
            env.counters().get(Vitals.ON_AIR_GAUGE).add(now ? 1 : -1);
        }
    }

    /** Returns 0 for a packet that cannot be sent, and counts it. */
    private int durationUs(byte[] packet) {
        if (packet.length > Frame.MAX_PAYLOAD_BYTES) {
            env.counters().dropped("ingest_oversize").increment();
            return 0;
        }
        try {
            return Opus.durationUs(packet);
        } catch (MalformedException e) {
            env.counters().dropped("ingest_not_opus").increment();
            return 0;
        }
    }

    /** A voice's silence is not sent, and is no loss. */
    private void count(@Nullable Frame sent) {
        (sent == null && !speaker.isSilenced()
                        ? env.counters().dropped("ingest_no_floor")
                        : env.counters().get("ingest_frames_total"))
                .increment();
    }
}
