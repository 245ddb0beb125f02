package com.stagecast.relay.media.door;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.mesh.WallClocks;
import com.stagecast.relay.protocol.door.SignedTime;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/** Tells speakers the time of day, by which a broker that is far from them dates their frames. */
final class TimeService {
    /** Anybody can ask, so this bounds the audio thread's signing to about a hundredth of its time. */
    private static final long SIGN_EVERY_NS = 3 * Timing.MS;

    private final NodeContext context;
    private final WallClocks clocks;
    private final Writer out = new Writer();
    private @Nullable SignedTime latest;
    private long signedNs;

    TimeService(NodeContext context, WallClocks clocks) {
        this.context = context;
        this.clocks = clocks;
    }

    void onQuery(Address from, long nonce, Reader in) {
        SignedTime.checkQuery(in);
        Env env = context.env();
        if (!clocks.isOwnTrusted()) {
            env.counters().dropped("wall_clock_distrusted").increment();
            return;
        }
        if (latest == null || env.nowNs() - signedNs >= SIGN_EVERY_NS) {
            signedNs = env.nowNs();
            latest = SignedTime.sign(context.identity(), env.wallMs());
        }
        latest.write(out, nonce);
        env.send(from, out.array(), out.length());
    }
}
