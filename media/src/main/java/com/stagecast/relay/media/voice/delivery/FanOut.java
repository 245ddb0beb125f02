package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.FramePacker;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.Deque;

/** Sends the waves that are due, a slice at a time. Each wave is queued at most once, which bounds the queues. */
public final class FanOut {
    /** What a body holds, less the most that its head and its first frame's place take. */
    static final int ROOM_FOR_FRAMES = AudioCipher.MAX_BODY_BYTES - 40;

    /** Late waves go ahead of requests, since each broken promise brings one more. A tenth of them take 10 ms or so. */
    private static final int LATE_SLICES = 10;

    /** Deliveries that the server had no time for. */
    final Counter skipped;

    /** Deliveries that the network had no room for. */
    final Counter thinned;

    final Pace pace;

    private final Env env;
    private final Deque<Wave> due = new ArrayDeque<>();
    private final AudioCipher cipher = new AudioCipher();
    private final Writer body = new Writer();
    private final FramePacker packer = new FramePacker();
    private final Counter deliveries;
    private final Counter bytes;
    private final Counter byStandby;
    private final Counter datagrams;
    private final Counter beacons;
    private final Recipients gathered = new Recipients();
    private long stampUs;

    public FanOut(Env env, Pace pace) {
        this.env = env;
        this.pace = pace;
        deliveries = env.counters().get("deliveries_total");
        datagrams = env.counters().get("audio_datagrams_total");
        bytes = env.counters().get("audio_bytes_total");
        byStandby = env.counters().get("standby_deliveries_total");
        skipped = env.counters().dropped("no_time_to_send");
        thinned = env.counters().dropped("network_full");
        beacons = env.counters().get("beacons_total");
    }

    void enqueue(Wave wave, long nowNs) {
        if (!wave.queued) {
            wave.queued = true;
            wave.queuedNs = nowNs;
            due.add(wave);
        }
    }

    /** For listeners who have waited already. The wave takes the age of those that it passes, so the first is the oldest. */
    void enqueueFirst(Wave wave, long nowNs) {
        if (!wave.queued) {
            wave.queued = true;
            wave.queuedNs = nowNs - longestWaitNs(nowNs);
            due.addFirst(wave);
        }
    }

    /** Sends about one full wave's worth, or several if they are late, and says whether more is waiting. */
    public boolean sendSlice(int listeners) {
        int slice = Math.max(Wave.CAPACITY, Pace.isLate(longestWaitNs(env.nowNs())) ? listeners / LATE_SLICES : 0);
        for (int sent = 0; sent < slice && !due.isEmpty(); ) {
            Wave wave = due.remove();
            wave.queued = false;
            long nowNs = env.nowNs();
            pace.onWait(nowNs - wave.queuedNs);
            wave.schedule.send(wave, nowNs);
            sent += wave.members.size();
        }
        return !due.isEmpty();
    }

    long longestWaitNs(long nowNs) {
        Wave oldest = due.peek();
        return oldest == null ? 0 : nowNs - oldest.queuedNs;
    }

    /** Starts the body of the next {@link #send} with its {@link AudioHead}. */
    void startBody(int flags, int nextMs, int holdMs, long previousGrant, long previousSequence) {
        stampUs = Math.max(stampUs + 1, env.nowNs() / 1000);
        AudioHead.write(body.clear(), flags, nextMs, holdMs, previousGrant, previousSequence);
        packer.start(stampUs, previousGrant, previousSequence);
    }

    /** Good until the next call. */
    Recipients only(Wave.Member member) {
        gathered.standbys = member.isStandby() ? 1 : 0;
        return member.copyTo(gathered, 0);
    }

    /** Good until the next call. */
    Recipients all(Wave wave) {
        if (wave.recipients != null) {
            wave.recipients.standbys = wave.standbys;
            return wave.recipients;
        }
        for (int i = 0; i < wave.members.size(); i++) {
            wave.members.get(i).copyTo(gathered, i);
        }
        gathered.standbys = wave.standbys;
        return gathered;
    }

    /**
     * Sends each recipient one datagram with as many of the frames from {@code from} up to {@code to} as fit, and then
     * as many of their repeats.
     *
     * @param repeats as in a {@link Request.Ping}
     * @return the index of the first frame that was left out
     */
    long send(Recipients recipients, int count, byte[] roomKey, Backlog backlog, long from, long to, int repeats) {
        int copies = copiesDue(repeats, to - from, from - backlog.start());
        long next = from;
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
        int length = cipher.seal(roomKey, stampUs, body);
        recipients.send(count, env, cipher, length);
        bytes.add((long) length * count);
        deliveries.add(frames * count);
        byStandby.add(frames * recipients.standbys);
        (frames == 0 ? beacons : datagrams).add(count);
        return next;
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
