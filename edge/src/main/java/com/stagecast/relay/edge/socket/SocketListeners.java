package com.stagecast.relay.edge.socket;

import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.media.voice.LocalListeners;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Browsers that listen over a WebSocket. They are seated on the voice server's thread, which hands each frame over once;
 * the HTTP thread writes the copies, so no socket can hold up the rest of the server.
 */
final class SocketListeners {
    /** The HTTP thread cannot keep up with its listeners if a frame waits this long for it. */
    private static final long BEHIND_NS = 20_000_000;

    private static final long BEHIND_COUNTS_FOR_NS = 200_000_000;
    private static final int BUSY_RETRY_MS = 1000;

    /** All that can be in time at once, if they are of the shortest kind, 2.5 ms. */
    private static final int MAX_WAITING_FRAMES = 160;

    private final Env env;
    private final LocalListeners seats;
    private final Map<Long, Crowd> crowds = new HashMap<>();
    private final Counter delivered;
    private final Counter stalled;
    private final Counter tooOld;
    private volatile long behindUntilNs;

    SocketListeners(Env env, LocalListeners seats, Counters httpCounters) {
        this.env = env;
        this.seats = seats;
        delivered = httpCounters.get("socket_deliveries_total");
        stalled = httpCounters.dropped("socket_stalled");
        tooOld = httpCounters.dropped("socket_too_old");
    }

    void seat(String shown, Channel channel, Client client) {
        if (env.nowNs() < behindUntilNs) {
            client.onEnded(Reason.OVERLOADED, BUSY_RETRY_MS);
        } else {
            Listener listener = new Listener(channel, client);
            Credential credential = Credential.parse(shown);
            listener.seat = seats.seat(credential.token(), credential.receipt(), listener);
        }
    }

    private final class Crowd {
        final long room;
        final Set<Channel> channels = ConcurrentHashMap.newKeySet();
        final BlockingQueue<Frame> waiting = new ArrayBlockingQueue<>(MAX_WAITING_FRAMES);
        final LocalListeners.Handle watch;
        long ageNs;

        Crowd(long room, Channel first) {
            this.room = room;
            watch = seats.watch(room, frame -> {
                long postedNs = env.nowNs();
                ageNs = postedNs - frame.captureNs();
                if (waiting.offer(frame)) {
                    first.eventLoop().execute(() -> fanOut(first.alloc(), postedNs));
                } else {
                    env.counters().dropped("socket_no_time").add(channels.size());
                }
            });
        }

        /** Frames that have had to wait share a TLS record and a system call, so a thread that is behind catches up. */
        private void fanOut(ByteBufAllocator allocator, long postedNs) {
            if (env.nowNs() - postedNs > BEHIND_NS) {
                behindUntilNs = env.nowNs() + BEHIND_COUNTS_FOR_NS;
            }
            List<Frame> frames = new ArrayList<>();
            if (waiting.drainTo(frames) > 0) {
                List<Audio> batch =
                        frames.stream().map(frame -> Audio.of(frame, allocator)).toList();
                channels.forEach(channel -> send(channel, batch));
                batch.forEach(audio -> audio.message().release());
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored") // a failure reaches the pipeline, which closes the channel
        private void send(Channel channel, List<Audio> batch) {
            if (!channel.isWritable()) {
                stalled.add(batch.size());
                return;
            }
            for (Audio audio : batch) {
                if (audio.frame().isTooOld(env.nowNs())) {
                    tooOld.increment();
                } else if (!audio.frame().hasExpired(env.nowNs())) {
                    channel.write(new BinaryWebSocketFrame(audio.message().retainedDuplicate()), channel.voidPromise());
                    delivered.increment();
                }
            }
            channel.flush();
        }
    }

    private record Audio(Frame frame, ByteBuf message) {
        static Audio of(Frame frame, ByteBufAllocator allocator) {
            ByteBuf message = allocator.directBuffer();
            // A browser knows only the rule of 400 ms, so a frame that was cut short is dated that much earlier.
            long datedNs = frame.expiresNs() - Timing.MAX_AGE_NS;
            message.writeLong(frame.grant()).writeLong(frame.sequence()).writeLong(datedNs / 1000);
            return new Audio(frame, message.writeInt(frame.durationUs()).writeBytes(frame.payload()));
        }
    }

    private final class Listener implements LocalListeners.Events, Session {
        private final Channel channel;
        private final Client client;
        private LocalListeners.Handle seat = () -> {};
        private @Nullable Crowd crowd;
        private String participant = "";
        private boolean mustMove;

        Listener(Channel channel, Client client) {
            this.channel = channel;
            this.client = client;
        }

        @Override
        public void onSeated(long room, String name, byte[] pass) {
            participant = name;
            crowd = crowds.computeIfAbsent(room, _ -> new Crowd(room, channel));
            crowd.channels.add(channel);
            env.counters().get("socket_listeners").add(1);
            client.onOpened(this, "");
        }

        @Override
        public void onMove(boolean leaveCell) {
            mustMove = true;
        }

        @Override
        public void onEnded(Reason reason, int retryMs) {
            close();
            client.onEnded(reason, retryMs);
        }

        @Override
        public Status status() {
            return Status.ofListener(
                    crowd == null ? 0 : crowd.room, participant, crowd == null ? 0 : crowd.ageNs, false, mustMove);
        }

        @Override
        public void renew(Renewed done) {
            seat.renew(receipt -> done.accept(receipt, new byte[0]));
        }

        @Override
        public void close() {
            seat.close();
            if (crowd != null && crowd.channels.remove(channel)) {
                env.counters().get("socket_listeners").add(-1);
                if (crowd.channels.isEmpty()) {
                    crowds.remove(crowd.room);
                    crowd.watch.close();
                }
            }
        }
    }
}
