package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.Queue;

/** Sends the waves that are due, a slice at a time. Each wave is queued at most once, which bounds the queues. */
final class FanOut {
    /** A wave waits this long in the ordinary course of a pass over a busy server's listeners. */
    private static final long USUAL_WAIT_NS = 20 * Timing.MS;

    /** A hiccup is over by itself before a wave has waited this long. */
    private static final long LATE_WAIT_NS = 35 * Timing.MS;

    /** Late waves go ahead of requests, since each broken promise brings one more. A tenth of them take 10 ms or so. */
    private static final int LATE_SLICES = 10;

    /** What larger bundles make up within a pass or two. */
    private static final long SLIGHT_LAG_NS = 60 * Timing.MS;

    private static final long MOST_LAG_NS = 250 * Timing.MS;

    /** A lag of 100 ms is forgotten in half a second. */
    private static final int LAG_DECAY_DIVISOR = 5;

    /** Deliveries that the server had no time for. */
    final Counter skipped;

    /** Deliveries that the network had no room for. */
    final Counter thinned;

    final Congestion congestion;
    final Bundling bundling;

    private final Env env;
    private final Queue<Wave> playing = new ArrayDeque<>();
    private final Queue<Wave> standingBy = new ArrayDeque<>();
    private final AudioCipher cipher = new AudioCipher();
    private final Writer body = new Writer();
    private final Counter listeners;
    private final Counter deliveries;
    private final Counter byStandby;
    private final Counter datagrams;
    private final Counter beacons;
    private final Recipients gathered = new Recipients();
    private long stampUs;
    private long lagNs;
    private long lagAtNs;

    FanOut(Env env, Bundling bundling) {
        this.env = env;
        this.bundling = bundling;
        listeners = env.counters().get("listeners");
        deliveries = env.counters().get("deliveries_total");
        datagrams = env.counters().get("audio_datagrams_total");
        byStandby = env.counters().get("standby_deliveries_total");
        skipped = env.counters().dropped("no_time_to_send");
        thinned = env.counters().dropped("network_full");
        congestion = new Congestion(env.counters(), bundling);
        beacons = env.counters().get("beacons_total");
    }

    void enqueue(Wave wave, long nowNs) {
        if (!wave.queued) {
            wave.queued = true;
            wave.queuedNs = nowNs;
            (wave.kind == Wave.Kind.STANDING_BY ? standingBy : playing).add(wave);
        }
    }

    /** Sends about one full wave's worth, or several if they are late, and says whether more is waiting. */
    boolean sendSlice() {
        boolean late = longestWaitNs(env.nowNs()) > LATE_WAIT_NS;
        long slice = Math.max(Wave.CAPACITY, late ? listeners.value() / LATE_SLICES : 0);
        for (int sent = 0; sent < slice; ) {
            Wave wave = playing.isEmpty() ? standingBy.poll() : playing.poll();
            if (wave == null) {
                return false;
            }
            wave.queued = false;
            long nowNs = env.nowNs();
            if (wave.kind != Wave.Kind.STANDING_BY) {
                noteWait(nowNs - wave.queuedNs, nowNs);
            }
            wave.broadcast.send(wave, nowNs);
            sent += wave.seats.size();
        }
        return !playing.isEmpty() || !standingBy.isEmpty();
    }

    /** Whether no wave is left over from an earlier frame. */
    boolean isUpToDate(long nowNs) {
        return longestWaitNs(nowNs) < USUAL_WAIT_NS;
    }

    private long longestWaitNs(long nowNs) {
        Wave oldest = playing.peek();
        return oldest == null ? 0 : nowNs - oldest.queuedNs;
    }

    private void noteWait(long waitNs, long nowNs) {
        if (waitNs - USUAL_WAIT_NS > lagNs(nowNs)) {
            lagNs = Math.min(MOST_LAG_NS, waitNs - USUAL_WAIT_NS);
            lagAtNs = nowNs;
        }
        if (waitNs > LATE_WAIT_NS) {
            bundling.onLate(nowNs);
        }
    }

    /**
     * How much longer than usual waves have lately waited. Promises allow for it, or an overloaded server's listeners
     * would all ask for help, and overload it and its neighbours further.
     */
    long lagNs(long nowNs) {
        return Math.max(0, lagNs - (nowNs - lagAtNs) / LAG_DECAY_DIVISOR);
    }

    /** Whether the server lags although it bundles all it can, so that other work has to give way. */
    boolean isBehind(long nowNs) {
        return lagNs(nowNs) > 0 && bundling.isAtMost();
    }

    /**
     * Whether it is behind or about to be, or its network is saturated. Listeners then wait longer for it, also if it has
     * died. So a slight lag does not count while the server can make it up by packing a frame more.
     */
    boolean isBusy(long nowNs) {
        boolean slight = bundling.hasReserve() && lagNs(nowNs) <= SLIGHT_LAG_NS;
        return (isBehind(nowNs) && !slight) || bundling.isExhausted(nowNs) || congestion.isCongested(nowNs);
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
        congestion.onSent((next - from) * count);
        (next == from ? beacons : datagrams).add(count);
        return next;
    }
}
