package com.stagecast.relay.edge.socket;

import com.stagecast.relay.host.send.LoadMeter;
import com.stagecast.relay.media.voice.load.ThreadPace;
import com.stagecast.relay.protocol.env.Env;

/** Tells the server's controller what audio costs one HTTP thread, and how long it waits there. It lives on that thread. */
final class Effort {
    /** Several reports fall into each of the controller's rounds. */
    private static final long REPORT_EVERY_NS = LoadMeter.WINDOW_NS / 4;

    private final Env env;
    private final ThreadPace pace;
    private final LoadMeter meter = new LoadMeter();
    private long idleSinceNs;
    private long reportedNs;
    private long longestWaitNs;

    Effort(Env env, ThreadPace pace) {
        this.env = env;
        this.pace = pace;
        idleSinceNs = env.nowNs();
    }

    /** A pass over some sockets, which was due at one time and began at another, has just ended. */
    void onPass(long dueNs, long begunNs) {
        long nowNs = env.nowNs();
        meter.slept(begunNs - idleSinceNs);
        meter.update(nowNs);
        idleSinceNs = nowNs;
        longestWaitNs = Math.max(longestWaitNs, nowNs - dueNs);
        if (nowNs - reportedNs >= REPORT_EVERY_NS) {
            long waitNs = longestWaitNs;
            reportedNs = nowNs;
            longestWaitNs = 0;
            env.post(() -> pace.onReport(meter.load(), waitNs));
        }
    }
}
