package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.MessageRate;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a speaker's messages, and sends each to both brokers until each confirms it or its life ends. It keeps those that are retained for any later broker. Whatever can be refused here is
 * refused before it has a number, since listeners take a number that never comes for a lost message.
 */
final class Outbox {
    private static final long FIRST_RETRY_NS = 100 * Timing.MS;
    private static final long LONGEST_RETRY_NS = 400 * Timing.MS;

    /** A broker says that it takes messages only once it has had a ping, which is well within this time. */
    private static final long SUPPORT_KNOWN_AFTER_NS = Timing.SECOND;

    /** More than the rate allows in a message's life. */
    private static final int MOST_ENTRIES = 512;

    private final Env env;
    private final ObjIntConsumer<Writer> toLane;
    private final MessageRate rate = new MessageRate(MessageRate.BURST_NS);
    private final List<Entry> entries = new ArrayList<>();
    private final Writer out = new Writer();
    private long numberedUnder;
    private long lastNumber;
    private long lastExpired;
    private long firstStatusNs = Long.MAX_VALUE;
    private Support support = Support.UNKNOWN;

    private enum Support {
        UNKNOWN,
        NO,
        YES
    }

    private static final class Entry {
        final long grant;
        final long number;
        final long sentNs;
        final OutgoingMessage message;
        final @Nullable SendResult[] answers = new SendResult[2];

        /** Null once the application has been told. */
        @Nullable
        Consumer<SendResult> onResult;

        long dueNs;
        long retryNs = FIRST_RETRY_NS;

        /** Whether a broker may have admitted it and forgotten that. */
        boolean isInDoubt;

        Entry(long grant, long number, long sentNs, OutgoingMessage message, Consumer<SendResult> onResult) {
            this.grant = grant;
            this.number = number;
            this.sentNs = sentNs;
            this.message = message;
            this.onResult = onResult;
            dueNs = sentNs;
        }

        boolean isSettledAt(int lane) {
            return answers[lane] == SendResult.ACCEPTED || answers[lane] == SendResult.NO_FLOOR;
        }

        boolean hasValue() {
            return message.retain() && message.data().length > 0;
        }

        /** One broker's word may come before the other's confirmation, so it counts once the message has had to be repeated. */
        boolean isHeldBack() {
            return onResult != null
                    && retryNs == LONGEST_RETRY_NS
                    && (answers[0] == SendResult.TOO_FAST || answers[1] == SendResult.TOO_FAST);
        }

        void tell(SendResult result) {
            Consumer<SendResult> waiting = onResult;
            onResult = null;
            if (waiting != null) {
                waiting.accept(result);
            }
        }
    }

    Outbox(Env env, ObjIntConsumer<Writer> toLane) {
        this.env = env;
        this.toLane = toLane;
    }

    /** Returns the message's number under this grant, or 0 if it is refused at once. */
    long add(OutgoingMessage message, long grant, Consumer<SendResult> onResult) {
        SendResult refusal = refusal(message, grant);
        if (refusal == null
                && (entries.stream().anyMatch(Entry::isHeldBack) || !rate.trySpend(message.bytes(), env.nowNs()))) {
            refusal = SendResult.TOO_FAST;
        }
        if (refusal != null) {
            onResult.accept(refusal);
            return 0;
        }
        if (grant != numberedUnder) {
            numberedUnder = grant;
            lastNumber = 0;
            lastExpired = 0;
        }
        enqueue(message, grant, ++lastNumber, onResult);
        return lastNumber;
    }

    /** For an app that keeps to the rate itself, and whose messages may have bunched up on their way here. */
    void addNumbered(OutgoingMessage message, long grant, long number, Consumer<SendResult> onResult) {
        if (number < 1 || number > Frame.MAX_SEQUENCE) {
            throw new IllegalArgumentException("a message's number must be from 1 to 2^53");
        }
        SendResult refusal = refusal(message, grant);
        if (refusal != null || entries.size() >= MOST_ENTRIES) {
            onResult.accept(refusal != null ? refusal : SendResult.TOO_FAST);
        } else {
            enqueue(message, grant, number, onResult);
        }
    }

    private void enqueue(OutgoingMessage message, long grant, long number, Consumer<SendResult> onResult) {
        long nowNs = env.nowNs();

        // One for sound that is yet to come waits here, since the floor may be lost before then.
        long sentNs = Math.max(nowNs, message.captureNs() == null ? nowNs : message.captureNs());
        Entry before = entries.isEmpty() ? null : entries.get(entries.size() - 1);
        if (before != null && before.grant == grant) {
            sentNs = Math.max(sentNs, before.sentNs);
        }
        Entry entry = new Entry(grant, number, sentNs, message, onResult);
        entries.add(entry);
        sendIfDue(entry, nowNs);
    }

    void onStatus(boolean takesMessages) {
        firstStatusNs = Math.min(firstStatusNs, env.nowNs());
        if (takesMessages) {
            support = Support.YES;
        } else if (support == Support.UNKNOWN && env.nowNs() - firstStatusNs >= SUPPORT_KNOWN_AFTER_NS) {
            support = Support.NO;
            lastNumber = 0; // none has left
            lastExpired = 0;
            List<Entry> all = new ArrayList<>(entries);
            entries.clear();
            all.forEach(entry -> entry.tell(SendResult.UNSUPPORTED));
        }
    }

    /** That broker may have restarted, or be another, and so lack what it has confirmed. */
    void onNewSession(int lane) {
        for (Entry entry : entries) {
            entry.answers[lane] = null;
            entry.isInDoubt = true;
        }
    }

    void onReceipt(int lane, SpeakMessage.Receipt receipt) {
        for (Entry entry : new ArrayList<>(entries)) {
            if (entry.grant == receipt.grant() && entry.number == receipt.number() && !entry.isSettledAt(lane)) {
                entry.answers[lane] = receipt.result();
                Entry next = entry.isSettledAt(lane) ? firstHeldBackAt(lane) : null;
                if (next != null) {
                    next.dueNs = next.sentNs;
                }
                if (receipt.result() == SendResult.ACCEPTED) {
                    entry.tell(SendResult.ACCEPTED);
                } else if (entry.isSettledAt(0) && entry.isSettledAt(1)) {
                    entry.tell(entry.isInDoubt ? SendResult.UNCONFIRMED : SendResult.NO_FLOOR);
                }
            }
        }
    }

    /** Returns when to call again. */
    long onTick() {
        if (entries.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long nowNs = env.nowNs();
        long nextNs = Long.MAX_VALUE;
        for (Entry entry : new ArrayList<>(entries)) {
            if (nowNs >= entry.sentNs + RoomMessage.LIFE_NS) {
                lastExpired = entry.grant == numberedUnder ? Math.max(lastExpired, entry.number) : lastExpired;
                if (!isNeededAfterLife(entry, nowNs)) {
                    entries.remove(entry);
                    entry.dueNs = Long.MAX_VALUE;
                }
                entry.tell(SendResult.UNCONFIRMED);
            }
            nextNs = Math.min(nextNs, sendIfDue(entry, nowNs));
        }
        return nextNs;
    }

    /** The speaker has stopped. It may yet go on with a new token, and then still retains what it did. */
    void close() {
        new ArrayList<>(entries).forEach(entry -> entry.tell(SendResult.UNCONFIRMED));
    }

    private @Nullable SendResult refusal(OutgoingMessage message, long grant) {
        SendResult flaw = message.flaw(env.nowNs());
        if (flaw != null) {
            return flaw;
        } else if (support == Support.NO) {
            return SendResult.UNSUPPORTED;
        }
        return grant == 0 ? SendResult.NO_FLOOR : mayRetain(message, grant) ? null : SendResult.TOO_LARGE;
    }

    private boolean mayRetain(OutgoingMessage message, long grant) {
        if (!message.retain() || message.data().length == 0) {
            return true;
        }
        int topics = 1;
        int bytes = message.bytes();
        for (Entry entry : entries) {
            if (entry.grant == grant
                    && entry.hasValue()
                    && !entry.message.topic().equals(message.topic())
                    && !isReplaced(entry, Long.MAX_VALUE)) {
                topics++;
                bytes += entry.message.bytes();
            }
        }
        return topics <= RoomMessage.MAX_RETAINED && bytes <= RoomMessage.MAX_RETAINED_BYTES;
    }

    private boolean isReplaced(Entry entry, long byNs) {
        for (Entry later : entries) {
            if (later.message.retain()
                    && later.number > entry.number
                    && later.grant == entry.grant
                    && later.sentNs <= byNs
                    && later.message.topic().equals(entry.message.topic())) {
                return true;
            }
        }
        return false;
    }

    /** A clearing is needed until there is a later message, whose {@link SpeakMessage.Retention} says as much. */
    private boolean isNeededAfterLife(Entry entry, long nowNs) {
        Entry newest = entries.isEmpty() ? entry : entries.get(entries.size() - 1);
        return entry.hasValue()
                ? entry.grant == newest.grant && !isReplaced(entry, nowNs)
                : entry.message.retain() && entry.equals(newest);
    }

    /** One of an app's several sources may not have had all of its messages, and so says nothing. */
    private SpeakMessage.Retention retention(long grant) {
        if (grant != numberedUnder) {
            return SpeakMessage.Retention.UNSAID;
        }
        List<Long> numbers = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.grant == grant
                    && entry.number <= lastExpired
                    && entry.hasValue()
                    && !isReplaced(entry, env.nowNs())) {
                numbers.add(entry.number);
            }
        }
        return new SpeakMessage.Retention(lastExpired, numbers);
    }

    /** Later ones queue behind it. One that overtook it would be accepted, and then be of no use if the floor were lost first. */
    private @Nullable Entry firstHeldBackAt(int lane) {
        for (Entry entry : entries) {
            if (entry.answers[lane] == SendResult.TOO_FAST && env.nowNs() < entry.sentNs + RoomMessage.LIFE_NS) {
                return entry;
            }
        }
        return null;
    }

    /** Returns when it is next due. */
    private long sendIfDue(Entry entry, long nowNs) {
        if (support != Support.YES || (entry.isSettledAt(0) && entry.isSettledAt(1))) {
            return Long.MAX_VALUE;
        } else if (nowNs < entry.dueNs) {
            return entry.dueNs;
        }
        SpeakMessage.Send send =
                new SpeakMessage.Send(entry.grant, entry.number, entry.sentNs, entry.message, retention(entry.grant));
        for (int lane = 0; lane < entry.answers.length; lane++) {
            if (entry.isSettledAt(lane)) {
                continue;
            }
            Entry first = firstHeldBackAt(lane);
            if (first != null && first.grant == entry.grant && first.number < entry.number) {
                entry.answers[lane] = SendResult.TOO_FAST;
            } else {
                toLane.accept(send.write(out), lane);
            }
        }
        entry.dueNs = nowNs + entry.retryNs;
        entry.retryNs = Math.min(LONGEST_RETRY_NS, 2 * entry.retryNs);
        return entry.dueNs;
    }
}
