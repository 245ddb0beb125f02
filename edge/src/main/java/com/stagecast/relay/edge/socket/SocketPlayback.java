package com.stagecast.relay.edge.socket;

import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.media.voice.delivery.MemberWave;
import com.stagecast.relay.media.voice.delivery.Waves;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** What one WebSocket is sent: its room's audio and items once it is seated, and cover while its own server is in doubt. */
@SuppressWarnings("FutureReturnValueIgnored") // the timer ends by itself
final class SocketPlayback extends MemberWave.Member<SocketPlayback> {
    /** By then a client has heard from its own server again, or has taken the seat. */
    private static final long COVER_NS = 2 * Timing.SECOND;

    /** More requests than this in a second are passed over. */
    private static final int MOST_RESENDS = 20;

    final SocketOutput output;
    final SocketListeners.Crowd crowd;

    private final Env env;
    private final EventLoop thread;
    private final Waves<SocketPlayback, SocketWave> waves;
    private final String behind;
    private final int form;
    private final int interests;
    private long resendsFromNs = Long.MIN_VALUE / 2;
    private int resends;
    private long playsUntilNs = Long.MIN_VALUE;
    private boolean closed;

    /** It gets nothing until it is seated or covered, or the server that it is behind is absent. */
    SocketPlayback(SocketListeners listeners, Channel channel, long room, Form asked, boolean hasAudio, String behind) {
        this.behind = behind;
        env = listeners.sockets.env;
        interests = asked.interests();
        crowd = listeners.enter(room, asked.takes(), interests);
        waves = crowd.wavesOf(channel);
        thread = channel.eventLoop();
        output = interests == Interests.NONE
                ? new SocketOutput(channel)
                : new SocketOutput(channel, () -> env.post(() -> greet(false)));
        form = interests | (asked.withPlaces() ? SocketWave.WITH_PLACES : 0) | (hasAudio ? 0 : SocketWave.NO_AUDIO);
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
        if (moved && plays()) {
            greet(behind.isEmpty());
        }
    }

    void close() {
        closed = true;
        waves.remove(this);
        crowd.leave(interests);
        if (output.items != null) {
            thread.execute(output.items::close);
        }
    }

    /** Sends the messages that it has of these, and their sender's manifest. */
    void resend(Wanted wanted) {
        if (env.nowNs() >= resendsFromNs + Timing.SECOND) {
            resendsFromNs = env.nowNs();
            resends = 0;
        }
        if ((interests & Interests.MESSAGES) != 0 && ++resends <= MOST_RESENDS) {
            MessageBoard board = crowd.board();
            Set<RoomItem> items = new LinkedHashSet<>(board.answer(wanted));
            board.manifests().stream()
                    .filter(manifest -> manifest.sender().unnamed().equals(wanted.sender()))
                    .forEach(items::add);
            send(List.copyOf(items));
        }
    }

    /** Sends what its wave has had without it. One that comes from another server has the retained messages already. */
    private void greet(boolean withRetained) {
        if (interests != Interests.NONE) {
            MessageBoard board = crowd.board();
            List<RoomItem> items = new ArrayList<>();
            if (withRetained && (interests & Interests.MESSAGES) != 0) {
                items.addAll(board.retained());
            }
            if ((interests & Interests.REACTIONS) != 0
                    && board.valuesFor(Interests.REACTIONS).isEmpty()) {
                items.add(crowd.noReactionsYet());
            }
            items.addAll(new ItemCursor(interests).advanceTo(board, env.nowNs()));
            send(items);
        }
    }

    private void send(List<RoomItem> items) {
        ItemQueue queue = output.items;
        if (queue != null && !closed && !items.isEmpty()) {
            thread.execute(() -> queue.add(items));
        }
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
