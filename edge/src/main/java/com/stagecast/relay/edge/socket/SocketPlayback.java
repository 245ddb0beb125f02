package com.stagecast.relay.edge.socket;

import com.stagecast.relay.media.voice.delivery.MemberWave;
import com.stagecast.relay.media.voice.delivery.Waves;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/** What one WebSocket is sent: its room's audio once it is seated, and cover while its own server is in doubt. */
@SuppressWarnings("FutureReturnValueIgnored") // the timer ends by itself
final class SocketPlayback extends MemberWave.Member<SocketPlayback> {
    /** By then a client has heard from its own server again, or has taken the seat. */
    private static final long COVER_NS = 2 * Timing.SECOND;

    final SocketOutput output;

    private final Env env;
    private final EventLoop thread;
    private final Waves<SocketPlayback, SocketWave> waves;
    private final String behind;
    private final int form;
    private long playsUntilNs = Long.MIN_VALUE;
    private boolean closed;

    /** It gets nothing until it is seated or covered, or the server that it is behind is absent. */
    SocketPlayback(
            Env env, Channel channel, Waves<SocketPlayback, SocketWave> waves, String behind, boolean withPlaces) {
        this.env = env;
        this.waves = waves;
        this.behind = behind;
        thread = channel.eventLoop();
        output = new SocketOutput(channel);
        form = withPlaces ? SocketWave.WITH_PLACES : 0;
    }

    void seat() {
        playsUntilNs = Long.MAX_VALUE;
        place();
    }

    void cover() {
        playsUntilNs = env.nowNs() + COVER_NS;
        placeUntilCoverEnds();
    }

    /** Puts it in the wave that fits its state. One that comes from another server starts with all that is still in time. */
    void place() {
        long nowNs = env.nowNs();
        boolean played = plays();
        boolean moved = !closed && waves.place(this, form, nowNs < playsUntilNs ? "" : behind, nowNs);
        if (moved && plays() && !played && !behind.isEmpty()) {
            waves.sendAllKept(this, nowNs);
        }
    }

    void close() {
        closed = true;
        waves.remove(this);
    }

    /** One whom a restart has made its server forget is covered until it has noticed. */
    @Override
    protected void onWaveStops(boolean forgotten, long nowNs) {
        if (forgotten) {
            cover();
        }
    }

    private void placeUntilCoverEnds() {
        long endNs = playsUntilNs;
        long leftNs = endNs - env.nowNs();
        place();
        Runnable again = () -> {
            if (playsUntilNs == endNs) {
                placeUntilCoverEnds();
            }
        };
        if (leftNs > 0) {
            thread.schedule(() -> env.post(again), leftNs, TimeUnit.NANOSECONDS);
        }
    }
}
