package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.CompactBody;
import com.stagecast.relay.protocol.listen.FramePacker;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs and encrypts a body of native audio once, and sends each recipient its copy. */
public final class FanOut {
    /** What a body holds, less the most that its head and its first frame's place take. */
    static final int ROOM_FOR_FRAMES = AudioCipher.MAX_BODY_BYTES - 40;

    private final Pace pace;

    private final Env env;

    private final AudioCipher cipher = new AudioCipher();
    private final Writer body = new Writer();
    private final Writer withItems = new Writer();
    private final FramePacker packer = new FramePacker();
    private final Counter deliveries;
    private final Counter bytes;
    private final Counter byStandby;
    private final Counter datagrams;
    private final Counter beacons;
    private final Counter messages;
    private final Counter messageDatagrams;
    private final Recipients gathered = new Recipients();
    private final CompactBody compact = new CompactBody();
    private final List<FrameBuffer> bundle = new ArrayList<>();
    private long stampUs;

    /** See {@link Sender#setHearsHub}. */
    boolean sendsBeacons = true;

    /** What is to ride in the next body, in the room that its frames leave. */
    private @Nullable Parcel parcel;

    // The head of the next body.
    private int flags;
    private int nextMs;
    private int holdMs;
    private long previousGrant;
    private long previousSequence;

    public FanOut(Env env, Pace pace) {
        this.env = env;
        this.pace = pace;
        deliveries = env.counters().get("deliveries_total");
        datagrams = env.counters().get("audio_datagrams_total");
        bytes = env.counters().get("audio_bytes_total");
        byStandby = env.counters().get("standby_deliveries_total");

        beacons = env.counters().get("beacons_total");
        messages = env.counters().get("message_deliveries_total");
        messageDatagrams = env.counters().get("message_datagrams_total");
    }

    /** Starts the body of the next {@link #send} with its {@link AudioHead}. */
    void startBody(int flags, int nextMs, int holdMs, long previousGrant, long previousSequence) {
        this.flags = flags;
        parcel = null;
        this.nextMs = nextMs;
        this.holdMs = holdMs;
        this.previousGrant = previousGrant;
        this.previousSequence = previousSequence;
        stampUs = Math.max(stampUs + 1, env.nowNs() / 1000);
        AudioHead.write(body.clear(), flags, nextMs, holdMs, previousGrant, previousSequence);
        packer.start(stampUs, previousGrant, previousSequence);
    }

    /** Call it after {@link #startBody}. */
    void carry(@Nullable Parcel items) {
        parcel = items;
    }

    /** Sends each recipient one datagram with no audio, and as much of the parcel as fits. */
    void sendItems(Recipients recipients, int count, byte[] roomKey, Parcel items) {
        stampUs = Math.max(stampUs + 1, env.nowNs() / 1000);
        body.clear();
        int length = cipher.seal(roomKey, stampUs, pack(items, count));
        recipients.send(count, env, cipher, length);
        bytes.add((long) length * count);
        messageDatagrams.add(count);
    }

    private Writer pack(Parcel items, int count) {
        int before = items.messagesTaken();
        items.pack(withItems.clear(), AudioCipher.MAX_BODY_BYTES - body.length(), stampUs * 1000);
        messages.add((long) (items.messagesTaken() - before) * count);
        return withItems.raw(body.array(), 0, body.length());
    }

    /** Good until the next call. */
    Recipients only(Recipient member) {
        gathered.standbys = member.isStandby() ? 1 : 0;
        gathered.readCompact = false;
        return member.copyTo(gathered, 0);
    }

    /** Good until the next call. */
    Recipients all(DatagramWave wave) {
        Recipients all = wave.recipients == null ? gathered : wave.recipients;
        for (int i = 0; wave.recipients == null && i < wave.members.size(); i++) {
            wave.members.get(i).copyTo(gathered, i);
        }
        all.standbys = wave.standbys;
        all.readCompact = wave.readsCompact;
        return all;
    }

    /**
     * Sends each recipient one datagram with as many of the frames from {@code from} up to {@code to} as fit, and then
     * as many of their repeats.
     *
     * @param repeats as in a {@link Request.Ping}
     * @return the index of the first frame that was left out
     */
    long send(Recipients recipients, int count, byte[] roomKey, Backlog backlog, long from, long to, int repeats) {
        if (from >= to && !sendsBeacons) {
            return from;
        }
        int copies = copiesDue(repeats, to - from, from - backlog.start());
        long next = recipients.readCompact && copies == 0 && writeCompact(backlog, from, to) ? to : from;
        while (next < to && add(backlog.get(next), next + 1 == to && copies == 0)) {
            next++;
        }
        if (next > from) {
            int asOne = Pace.framesAsOne(backlog.get(from).durationUs());
            pace.onFramesSent((int) (body.length() / (next - from)) * asOne, count);
        }
        long frames = next - from;
        for (boolean fits = next == to; fits && copies != 0; frames += fits ? 1 : 0) {
            int back = Integer.SIZE - Integer.numberOfLeadingZeros(copies);
            copies -= Integer.highestOneBit(copies);
            fits = add(backlog.get(from - back), copies == 0);
        }
        int length = cipher.seal(roomKey, stampUs, parcel == null ? body : pack(parcel, count));
        recipients.send(count, env, cipher, length);
        bytes.add((long) length * count);
        deliveries.add(frames * count);
        byStandby.add(frames * recipients.standbys);
        (frames == 0 ? beacons : datagrams).add(count);
        return next;
    }

    /** Says whether the frames fitted that form. */
    private boolean writeCompact(Backlog backlog, long from, long to) {
        bundle.clear();
        for (long index = from; index < to; index++) {
            bundle.add(backlog.get(index));
        }
        return compact.write(flags, nextMs, holdMs, previousGrant, previousSequence, bundle, stampUs, body);
    }

    /** Bit n is the frame n + 1 before the fresh ones. A beacon stands for all that a silence keeps from coming. */
    private static int copiesDue(int repeats, long fresh, long kept) {
        int copies = 0;
        for (int shift = 0; shift < Request.LONGEST_LAG && (fresh == 0 || shift < fresh); shift++) {
            copies |= repeats >> shift;
        }
        return copies & ((1 << Math.min(kept, Request.LONGEST_LAG)) - 1);
    }

    /** Says whether the frame fitted. */
    private boolean add(FrameBuffer frame, boolean isLast) {
        int length = body.length();
        packer.write(frame, isLast, body);
        boolean fits = body.length() <= AudioCipher.MAX_BODY_BYTES;
        body.truncate(fits ? body.length() : length);
        return fits;
    }
}
