package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.RemovalChain;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Gathers the frames of many rooms into one datagram for each link. An instance serves one thread. */
public final class FrameBatches {
    private final Env env;
    private final LongSupplier leaseAskedNs;
    private final RemovalChain removals;
    private final BiConsumer<Link, Writer> send;
    private final IdentityHashMap<Link, Writer> unsent = new IdentityHashMap<>(); // it makes no garbage
    private final List<Link> waiting = new ArrayList<>();
    private final Queue<Writer> spare = new ArrayDeque<>();
    private final Writer written = new Writer();
    private final Counter framesSent;
    private final Counter datagramsSent;
    private long flushAtNs = Long.MAX_VALUE;
    private long lastRemoval;

    /** @param leaseAskedNs when a broker asked for the lease under which it forwards now */
    public FrameBatches(Env env, LongSupplier leaseAskedNs, RemovalChain removals, BiConsumer<Link, Writer> send) {
        this.env = env;
        this.leaseAskedNs = leaseAskedNs;
        this.removals = removals;
        this.send = send;
        framesSent = env.counters().get("frames_sent_total");
        datagramsSent = env.counters().get("frame_datagrams_total");
    }

    /** The frame leaves when its datagram is full, or with the first tick from the given time. */
    public void add(long room, FrameBuffer frame, Link[] links, long byNs) {
        if (lastRemoval != removals.last()) {
            flush();
            lastRemoval = removals.last();
        }
        boolean isRecorded = frame.recording() != 0;
        written.clear().varint(room).varint(2 * (frame.leewayNs() / Timing.MS) + (isRecorded ? 1 : 0));
        frame.write(isRecorded ? written.varint(frame.recording()) : written);
        for (Link link : links) {
            Writer batch = unsent.get(link);
            if (batch == null) {
                batch = start(spare.isEmpty() ? new Writer() : spare.remove());
                unsent.put(link, batch);
                waiting.add(link);
            } else if (batch.length() + written.length() > Datagram.MAX_MESSAGE_BYTES) {
                send(link, batch);
                start(batch);
            }
            batch.raw(written.array(), 0, written.length());
        }
        framesSent.add(links.length);
        if (byNs < flushAtNs) {
            flushAtNs = byNs;
            env.gatherUntil(byNs); // the company may as well wait in the socket
        }
    }

    public long onTick(long nowNs) {
        if (nowNs >= flushAtNs) {
            flush();
        }
        return flushAtNs;
    }

    private void flush() {
        flushAtNs = Long.MAX_VALUE;
        for (int i = 0; i < waiting.size(); i++) {
            Writer batch = Objects.requireNonNull(unsent.remove(waiting.get(i)));
            send(waiting.get(i), batch);
            spare.add(batch);
        }
        waiting.clear();
    }

    private Writer start(Writer batch) {
        return StreamMessage.FRAMES
                .start(batch)
                .varint(leaseAskedNs.getAsLong() / 1000)
                .varint(lastRemoval);
    }

    private void send(Link link, Writer batch) {
        datagramsSent.increment();
        env.framesComeNext();
        send.accept(link, batch);
    }
}
