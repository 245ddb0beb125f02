package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.Queue;

/** Sends the waves that are due, a slice at a time. Each wave is queued at most once, which bounds the queues. */
final class FanOut {
    /** Late waves go ahead of requests, since each broken promise brings one more. A tenth of them take 10 ms or so. */
    private static final int LATE_SLICES = 10;

    /** Deliveries that the server had no time for. */
    final Counter skipped;

    /** Deliveries that the network had no room for. */
    final Counter thinned;

    final Pace pace;

    private final Env env;
    private final Queue<Wave> due = new ArrayDeque<>();
    private final AudioCipher cipher = new AudioCipher();
    private final Writer body = new Writer();
    private final Counter deliveries;
    private final Counter byStandby;
    private final Counter datagrams;
    private final Counter beacons;
    private final Recipients gathered = new Recipients();
    private long stampUs;

    FanOut(Env env, Pace pace) {
        this.env = env;
        this.pace = pace;
        deliveries = env.counters().get("deliveries_total");
        datagrams = env.counters().get("audio_datagrams_total");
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

    /** Sends about one full wave's worth, or several if they are late, and says whether more is waiting. */
    boolean sendSlice(int listeners) {
        int slice = Math.max(Wave.CAPACITY, Pace.isLate(longestWaitNs(env.nowNs())) ? listeners / LATE_SLICES : 0);
        for (int sent = 0; sent < slice && !due.isEmpty(); ) {
            Wave wave = due.remove();
            wave.queued = false;
            long nowNs = env.nowNs();
            pace.onWait(nowNs - wave.queuedNs);
            wave.broadcast.send(wave, nowNs);
            sent += wave.seats.size();
        }
        return !due.isEmpty();
    }

    long longestWaitNs(long nowNs) {
        Wave oldest = due.peek();
        return oldest == null ? 0 : nowNs - oldest.queuedNs;
    }

    /** Starts the body of the next {@link #send}, whose head the caller writes. */
    Writer startBody() {
        return body.clear();
    }

    /** Good until the next call. */
    Recipients only(RemoteSeat seat) {
        gathered.standbys = seat.state() == Seat.State.STANDING_BY ? 1 : 0;
        return gathered.set(0, seat);
    }

    /** Good until the next call. */
    Recipients all(Wave wave) {
        if (wave.recipients != null) {
            wave.recipients.standbys = wave.standbys;
            return wave.recipients;
        }
        for (int i = 0; i < wave.seats.size(); i++) {
            gathered.set(i, wave.seats.get(i));
        }
        gathered.standbys = wave.standbys;
        return gathered;
    }

    /**
     * Sends each recipient one datagram with as many of the frames from {@code from} up to {@code to} as fit.
     *
     * @return the index of the first frame that was left out
     */
    long send(Recipients recipients, int count, byte[] roomKey, Backlog backlog, long from, long to) {
        long next = from;
        for (; next < to; next++) {
            int length = body.length();
            backlog.get(next).write(body);
            if (body.length() > AudioCipher.MAX_BODY_BYTES) {
                body.truncate(length);
                break;
            }
        }
        stampUs = Math.max(stampUs + 1, env.nowNs() / 1000);
        recipients.send(count, env, cipher, cipher.seal(roomKey, stampUs, body));
        deliveries.add((next - from) * count);
        byStandby.add((next - from) * recipients.standbys);
        if (next > from) {
            pace.onFramesSent((int) (body.length() / (next - from)), count);
        }
        (next == from ? beacons : datagrams).add(count);
        return next;
    }
}
