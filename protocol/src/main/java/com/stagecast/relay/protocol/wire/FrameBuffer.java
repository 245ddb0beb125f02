package com.stagecast.relay.protocol.wire;

import com.stagecast.relay.protocol.speak.Talking;
import com.stagecast.relay.protocol.time.PeerClock;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * Room for one frame after another, so that a server relays them without allocating. Whoever is lent one must not keep
 * it: {@link #toFrame} makes a frame that lasts.
 */
public final class FrameBuffer implements FrameHead {
    private static final int LANE_B = 1;
    private static final int STARTS_TAKE = 2;
    private static final int CUT_SHORT = 4;
    private static final int MIX = 8;
    private static final byte[] EMPTY = {};

    private long grant;
    private long sequence;
    private boolean startsTake;
    private boolean isMix;
    private long mediaUs;
    private int durationUs;
    private long captureNs;
    private int lifeUs;
    private long leewayNs;
    private long recording;
    private Lane lane = Lane.A;
    private long brokerEpoch;
    private byte[] payload = EMPTY;
    private int payloadBytes;

    /** Reads a frame and restates its capture time. While the sender's clock is unknown, the frame is too old. */
    public FrameBuffer read(Reader in, PeerClock sender, long nowNs) {
        int flags = in.u8();
        lane = (flags & LANE_B) != 0 ? Lane.B : Lane.A;
        startsTake = (flags & STARTS_TAKE) != 0;
        isMix = (flags & MIX) != 0;
        grant = in.varint();
        sequence = in.varint();
        mediaUs = in.varint();
        durationUs = in.count();
        captureNs = sender.earliestLocalNs(in.varint(), nowNs);
        brokerEpoch = in.varint();
        lifeUs = (flags & CUT_SHORT) != 0 ? Math.min(in.count(), Frame.FULL_LIFE_US) : Frame.FULL_LIFE_US;
        leewayNs = 0;
        recording = 0;
        int length = in.count();
        Frame.checkRead(grant, sequence, mediaUs, durationUs, length);
        return setPayload(in.array(), in.skip(length), length);
    }

    public FrameBuffer set(Frame frame) {
        return setHead(frame).setPayload(frame.payload(), 0, frame.payload().length);
    }

    public FrameBuffer set(FrameBuffer other) {
        return setHead(other).setPayload(other.payload, 0, other.payloadBytes);
    }

    /** Marks the frame as a broker passes it on. */
    public FrameBuffer via(Lane brokerLane, long epoch) {
        lane = brokerLane;
        brokerEpoch = epoch;
        isMix = false;
        return this;
    }

    /** A broker says so to the servers behind it, after {@link #via}. No copy keeps it. */
    public FrameBuffer asMix(boolean isOfAStage) {
        isMix = isOfAStage;
        return this;
    }

    public boolean isMix() {
        return isMix;
    }

    /** The recording that a broker has put it in, or 0. Only servers are told, and no copy keeps it. */
    public long recording() {
        return recording;
    }

    public FrameBuffer inRecording(long id) {
        recording = id;
        return this;
    }

    public FrameBuffer under(long otherGrant) {
        grant = otherGrant;
        return this;
    }

    /** Moves the capture by this much, but never past now. */
    public void shiftCapture(long byNs, long nowNs) {
        captureNs = Math.min(nowNs, captureNs + byNs);
    }

    /** How much later than {@link #expiresNs} the next hops may let it expire, on the word of wall clocks. The barrier waits for that. */
    public long leewayNs() {
        return leewayNs;
    }

    public void setLeeway(long ns) {
        leewayNs = ns;
    }

    /** From this moment it is played nowhere, whatever wall clocks say. */
    public long silentAtNs() {
        return expiresNs() + leewayNs;
    }

    /** Spends leeway on a credit from wall clocks, and keeps what is left for the next hop. A frame that is cut short takes all the credit, and pays the rest with its life. */
    public void credit(long creditNs, long nowNs) {
        long silentAtNs = silentAtNs();
        shiftCapture(lifeUs < Frame.FULL_LIFE_US ? creditNs : Math.min(creditNs, leewayNs), nowNs);
        leewayNs = Math.max(0, silentAtNs - expiresNs());
        expireBy(silentAtNs);
    }

    /** Cuts it short, if need be, so that it is played nowhere from that moment. Its leeway goes before its life. */
    public void expireBy(long deadlineNs) {
        if (deadlineNs < silentAtNs()) {
            leewayNs = Math.max(0, deadlineNs - expiresNs());
            long leftUs = Math.max(0, deadlineNs - leewayNs - captureNs) / 1000;
            lifeUs = (int) Math.min(leftUs, Frame.FULL_LIFE_US - 1);
        }
    }

    public void write(Writer out) {
        writeHead(this, out).varint(payloadBytes).raw(payload, 0, payloadBytes);
    }

    public void writePayload(Writer out) {
        out.raw(payload, 0, payloadBytes);
    }

    /** Points the reader at the payload, which it is only lent. */
    public void readPayload(Reader in) {
        in.wrap(payload, payloadBytes);
    }

    /** Says that nothing before it is missing. */
    public void startTake() {
        startsTake = true;
    }

    public Frame toFrame() {
        return withPayload(Arrays.copyOf(payload, payloadBytes));
    }

    @Override
    public void addPayloadTo(Checksum sum) {
        sum.update(payload, 0, payloadBytes);
    }

    /** Takes the payload for Opus. */
    public boolean isSilent() {
        return OpusSilence.isSilent(payload, payloadBytes);
    }

    /** See {@link Talking#read}. */
    public @Nullable List<String> talking() {
        return Talking.mayBeIn(payload, payloadBytes) ? Talking.read(Arrays.copyOf(payload, payloadBytes)) : null;
    }

    /** See {@link Talking#erase}. */
    public void eraseTalking() {
        Talking.erase(payload, payloadBytes);
    }

    public int payloadBytes() {
        return payloadBytes;
    }

    @Override
    public long grant() {
        return grant;
    }

    @Override
    public long sequence() {
        return sequence;
    }

    @Override
    public boolean startsTake() {
        return startsTake;
    }

    @Override
    public long mediaUs() {
        return mediaUs;
    }

    @Override
    public int durationUs() {
        return durationUs;
    }

    @Override
    public long captureNs() {
        return captureNs;
    }

    @Override
    public int lifeUs() {
        return lifeUs;
    }

    @Override
    public Lane lane() {
        return lane;
    }

    @Override
    public long brokerEpoch() {
        return brokerEpoch;
    }

    /** A buffer's first payload fits its array exactly, so a buffer that is used once can give the array away. */
    static Frame readOnce(Reader in, PeerClock sender, long nowNs) {
        FrameBuffer once = new FrameBuffer().read(in, sender, nowNs);
        return once.withPayload(once.payload);
    }

    static Writer writeHead(FrameHead head, Writer out) {
        boolean cutShort = head.lifeUs() < Frame.FULL_LIFE_US;
        out.u8((head.lane() == Lane.B ? LANE_B : 0)
                        | (head.startsTake() ? STARTS_TAKE : 0)
                        | (cutShort ? CUT_SHORT : 0)
                        | (head instanceof FrameBuffer buffer && buffer.isMix ? MIX : 0))
                .varint(head.grant())
                .varint(head.sequence())
                .varint(head.mediaUs())
                .varint(head.durationUs())
                .varint(Math.max(0, head.captureNs() / 1000))
                .varint(head.brokerEpoch());
        return cutShort ? out.varint(head.lifeUs()) : out;
    }

    private Frame withPayload(byte[] bytes) {
        return new Frame(grant, sequence, startsTake, mediaUs, durationUs, captureNs, lifeUs, lane, brokerEpoch, bytes);
    }

    private FrameBuffer setHead(FrameHead head) {
        grant = head.grant();
        sequence = head.sequence();
        startsTake = head.startsTake();
        mediaUs = head.mediaUs();
        durationUs = head.durationUs();
        captureNs = head.captureNs();
        lifeUs = head.lifeUs();
        leewayNs = 0;
        recording = 0;
        return via(head.lane(), head.brokerEpoch());
    }

    public FrameBuffer setPayload(byte[] source, int offset, int length) {
        if (length > payload.length) {
            payload = new byte[Math.max(length, 2 * payload.length)];
        }
        System.arraycopy(source, offset, payload, 0, length);
        payloadBytes = length;
        return this;
    }
}
