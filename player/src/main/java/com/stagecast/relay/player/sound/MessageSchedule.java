package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds messages until their moment is played, in each sender's order. A speaker's leaves only while the relay vouches that the speaker
 * has the floor. All times are those of the live room, so with a chosen delay the present is that long ago.
 */
final class MessageSchedule {
    /** More than a room may be sent in the longest delay. Any further are missed. */
    static final int MOST_HELD = 8192;

    /** More senders than a room has at once. */
    private static final int MOST_REMEMBERED = 64;

    /** A message leaves this long before its sender's time is up, if its moment would be later: two blocks, and a change of threads. */
    private static final long LAST_CALL_NS = 30 * Timing.MS;

    /** Long ago, with room for sums. */
    private static final long UNVOUCHED = Long.MIN_VALUE / 2;

    private final List<Sender> senders = new ArrayList<>();

    /** A player goes on through a renewed token, but its new listener is sent the retained messages again. */
    private final Map<MessageSender, Long> lastNumbers = new LinkedHashMap<>();

    private int held;

    interface Moments {
        /** When the sound that a timed message goes with is heard, as far as is known yet. */
        long heardAtNs(RoomMessage message, long arrivedNs);
    }

    private static final class Sender {
        final MessageSender id;
        final Deque<Held> due = new ArrayDeque<>();
        final Deque<Held> waiting = new ArrayDeque<>();
        long vouchedUntilNs = UNVOUCHED;

        Sender(MessageSender id) {
            this.id = id;
        }

        long untilNs(Held each) {
            return id.isBackend() || each.message == null ? RoomMessage.NEVER : vouchedUntilNs + each.skippedNs;
        }
    }

    /** A message, or the news that some are missed. */
    private static final class Held {
        final long arrivedNs;

        @Nullable
        RoomMessage message;

        long missed;

        /** By how much the delay was lowered while it waited, which is not held against it. */
        long skippedNs;

        Held(@Nullable RoomMessage message, long missed, long arrivedNs) {
            this.message = message;
            this.missed = missed;
            this.arrivedNs = arrivedNs;
        }

        void miss() {
            missed += message == null ? 0 : 1;
            message = null;
        }
    }

    void add(RoomMessage message, long nowNs) {
        Long last = lastNumbers.remove(message.sender());
        lastNumbers.put(message.sender(), last == null ? message.number() : Math.max(last, message.number()));
        if (lastNumbers.size() > MOST_REMEMBERED) {
            lastNumbers.remove(lastNumbers.keySet().iterator().next());
        }
        if (last != null && message.number() <= last) {
            return;
        }
        if (held >= MOST_HELD) {
            addMissed(message.sender(), 1, nowNs);
        } else {
            hold(message.sender(), new Held(message, 0, nowNs));
            onVouched(message.sender(), message.expiresNs());
        }
    }

    void addMissed(MessageSender id, long count, long nowNs) {
        Sender sender = find(id);
        Held last = sender == null ? null : (sender.waiting.isEmpty() ? sender.due : sender.waiting).peekLast();
        if (last != null && last.message == null) {
            last.missed += count;
        } else {
            hold(id, new Held(null, count, nowNs));
        }
    }

    void onVouched(MessageSender id, long untilNs) {
        Sender sender = find(id);
        if (sender != null) {
            sender.vouchedUntilNs = Math.max(sender.vouchedUntilNs, untilNs);
        }
    }

    /** Notes which are due. One that names no moment is due as it arrives. */
    void advance(long nowNs, Moments moments) {
        for (int i = 0; i < senders.size(); i++) {
            Sender sender = senders.get(i);
            for (Held next = sender.waiting.peek(); next != null; next = sender.waiting.peek()) {
                RoomMessage message = next.message;
                long momentNs = message != null && message.hasCapture()
                        ? moments.heardAtNs(message, next.arrivedNs)
                        : next.arrivedNs;
                if (nowNs < Math.min(momentNs, sender.untilNs(next) - LAST_CALL_NS)) {
                    break;
                }
                sender.due.add(sender.waiting.remove());
            }
        }
    }

    boolean isEmpty() {
        return held == 0;
    }

    boolean hasDue(long nowNs) {
        return firstReady(nowNs) != null;
    }

    /** The next that is due, with its expiry moved to the application's clock, which is ahead by the delay. */
    @Nullable
    Delivery poll(long nowNs, long delayNs) {
        Sender sender = firstReady(nowNs);
        if (sender == null) {
            return null;
        }
        Held next = sender.due.remove();
        held--;
        if (sender.due.isEmpty() && sender.waiting.isEmpty()) {
            senders.remove(sender);
        }
        long untilNs = sender.untilNs(next);
        if (nowNs >= untilNs) {
            next.miss();
        }
        RoomMessage message = next.message;
        return new Delivery(
                sender.id,
                message == null || untilNs == RoomMessage.NEVER ? message : message.expiringAt(untilNs + delayNs),
                next.missed);
    }

    void onSkipped(long ns) {
        for (Sender sender : senders) {
            sender.due.forEach(each -> each.skippedNs += ns);
            sender.waiting.forEach(each -> each.skippedNs += ns);
        }
    }

    /** The clock may have stood still, so speakers must be vouched for anew. */
    void forgetVouches() {
        senders.forEach(sender -> sender.vouchedUntilNs = UNVOUCHED);
    }

    void clear() {
        senders.clear();
        lastNumbers.clear();
        held = 0;
    }

    /** When a sender's time is up, its messages wait: the relay may only be out of reach, as in a failover. */
    private @Nullable Sender firstReady(long nowNs) {
        for (int i = 0; i < senders.size(); i++) {
            Sender sender = senders.get(i);
            Held next = sender.due.peek();
            if (next != null && (nowNs < sender.untilNs(next) || nowNs - next.arrivedNs >= RoomMessage.LIFE_NS)) {
                return sender;
            }
        }
        return null;
    }

    private void hold(MessageSender id, Held each) {
        Sender sender = find(id);
        if (sender == null) {
            sender = new Sender(id);
            senders.add(sender);
        }
        sender.waiting.add(each);
        held++;
    }

    private @Nullable Sender find(MessageSender id) {
        for (Sender sender : senders) {
            if (sender.id.grant() == id.grant() && sender.id.source() == id.source()) {
                return sender;
            }
        }
        return null;
    }
}
