package com.stagecast.relay.core.directory;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Histogram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Map;

/**
 * How a voice server is doing, for operators.
 *
 * @param fed whether its feed is alive
 * @param frameAgeMs how old the last frame was when it got there
 * @param dropped datagrams and frames since it started, but for the slower lane's copies
 * @param onAir how many speakers who have the floor come in through its WHIP, RTP or WebSocket edge
 * @param strayPeers how many servers of its cell tell it that they have listeners and reach no directory
 * @param reports how many times since it started its listeners have reported what they heard
 * @param poorReports those of them with a gap over 500 ms, and those with a loss over 5%
 * @param keySerial how many changes of the cluster's keys it has taken
 */
public record Vitals(
        boolean fed,
        int loadPercent,
        int frameAgeMs,
        long dropped,
        int onAir,
        int strayPeers,
        long reports,
        long poorReports,
        int keySerial,
        CanaryState canary) {
    public static final Vitals UNKNOWN = new Vitals(false, 0, 0, 0, 0, 0, 0, 0, 0, CanaryState.NONE);

    /** The gauge that a voice server keeps for this. */
    public static final String FRAME_AGE_GAUGE = "frame_age_ms";

    /** The gauge that its edge keeps. */
    public static final String ON_AIR_GAUGE = "ingest_on_air";

    /** The gauge that its roster keeps. */
    public static final String STRAY_PEERS_GAUGE = "cell_servers_stray";

    public static final String GAP_HISTOGRAM = "listener_gap_ms";
    public static final String LOSS_HISTOGRAM = "listener_loss_percent";

    public static Vitals of(Env env, boolean fed, int keySerial) {
        Map<String, Long> counters = env.counters().snapshot();
        long dropped = counters.entrySet().stream()
                .filter(counter -> counter.getKey().startsWith("dropped_total:"))
                .filter(counter -> !counter.getKey().endsWith(":second_copy"))
                .mapToLong(counter -> counter.getValue())
                .sum();
        int ageMs = Math.clamp(env.counters().get(FRAME_AGE_GAUGE).value(), 0, Integer.MAX_VALUE);
        int onAir = (int) env.counters().get(ON_AIR_GAUGE).value();
        int strayPeers = (int) env.counters().get(STRAY_PEERS_GAUGE).value();
        int busiestPercent = counters.entrySet().stream()
                .filter(counter -> counter.getKey().startsWith("loop_load_percent:"))
                .mapToInt(ofShard -> ofShard.getValue().intValue())
                .reduce((int) (100 * env.load()), Math::max);
        long reports = Histogram.countAbove(counters, GAP_HISTOGRAM, -1);
        long poor =
                Histogram.countAbove(counters, GAP_HISTOGRAM, 500) + Histogram.countAbove(counters, LOSS_HISTOGRAM, 5);
        return new Vitals(
                fed,
                busiestPercent,
                ageMs,
                dropped,
                onAir,
                strayPeers,
                reports,
                poor,
                keySerial,
                CanaryState.shownIn(counters));
    }

    public Vitals with(CanaryState state) {
        return new Vitals(
                fed, loadPercent, frameAgeMs, dropped, onAir, strayPeers, reports, poorReports, keySerial, state);
    }

    /** Leaves out the canary, which goes at the end of the message so that older nodes can ignore it. */
    public Writer write(Writer out) {
        return out.bool(fed)
                .varint(loadPercent)
                .varint(frameAgeMs)
                .varint(dropped)
                .varint(onAir)
                .varint(strayPeers)
                .varint(reports)
                .varint(poorReports)
                .varint(keySerial);
    }

    public static Vitals read(Reader in) {
        return new Vitals(
                in.bool(),
                in.count(),
                in.count(),
                in.varint(),
                in.count(),
                in.count(),
                in.varint(),
                in.varint(),
                in.count(),
                CanaryState.NONE);
    }
}
