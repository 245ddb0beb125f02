package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.message.RoomItem;
import io.netty.channel.Channel;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * The items that one socket is owed apart from its wave. They are written a few at a time, and only while no audio waits. Use it on the
 * socket's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // the timer ends by itself
final class ItemQueue {
    /** A client asks for whatever is left out. */
    static final int CAPACITY = 128;

    private static final int BYTES_AT_ONCE = 1400;
    private static final long EVERY_MS = 20;

    private final Channel channel;
    private final SocketOutput output;
    private final Runnable sayWhatThereIs;
    private final SequencedSet<RoomItem> items = LinkedHashSet.newLinkedHashSet(0);
    private boolean hasMissed;
    private boolean isDraining;
    private boolean isClosed;

    /** {@code sayWhatThereIs} is run when a client that has stalled reads again. */
    ItemQueue(Channel channel, SocketOutput output, Runnable sayWhatThereIs) {
        this.channel = channel;
        this.output = output;
        this.sayWhatThereIs = sayWhatThereIs;
    }

    void add(List<RoomItem> more) {
        hasMissed |= items.size() + more.size() > CAPACITY && !items.isEmpty();
        more.stream().limit(CAPACITY - items.size()).forEach(items::add);
        start();
    }

    /** Some of its wave's items did not reach it. */
    void onMissed() {
        hasMissed = true;
        start();
    }

    void close() {
        isClosed = true;
        items.clear();
    }

    private void start() {
        if (!isDraining) {
            drain();
        }
    }

    private void drain() {
        isDraining = !isClosed && channel.isActive() && (hasMissed || !items.isEmpty());
        if (!isDraining) {
            return;
        }
        channel.eventLoop().schedule(this::drain, EVERY_MS, TimeUnit.MILLISECONDS);
        if (output.isClear() && items.isEmpty()) {
            hasMissed = false;
            sayWhatThereIs.run();
        } else if (output.isClear()) {
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            while (!items.isEmpty() && out.size() < BYTES_AT_ONCE) {
                out.writeBytes(ItemTexts.framed(items.removeFirst()));
            }
            output.write(Pen.ofThisThread(), out.toByteArray());
        }
    }
}
