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
 * Numbers a speaker's messages, and sends each to both brokers until each confirms it or its life ends. Whatever can be refused here is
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
    private long firstStatusNs = Long.MAX_VALUE;
    private Support support = Support.UNKNOWN;

    private enum Support {
        UNKNOWN,
        NO,
        YES
    }

    private static final class Entry {
        final SpeakMessage.Send send;
        final @Nullable SendResult[] answers = new SendResult[2];

        /** Null once the application has been told. */
        @Nullable
        Consumer<SendResult> onResult;

        long dueNs;
        long retryNs = FIRST_RETRY_NS;

        /** Whether a broker may have admitted it and forgotten that. */
        boolean isInDoubt;

        Entry(SpeakMessage.Send send, Consumer<SendResult> onResult) {
            this.send = send;
            this.onResult = onResult;
            dueNs = send.sentNs();
        }

        boolean isSettledAt(int lane) {
            return answers[lane] == SendResult.ACCEPTED || answers[lane] == SendResult.NO_FLOOR;
        }

        boolean isHeldBack() {
            return onResult != null && (answers[0] == SendResult.TOO_FAST || answers[1] == SendResult.TOO_FAST);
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
        lastNumber = grant == numberedUnder ? lastNumber + 1 : 1;
        numberedUnder = grant;
        enqueue(message, grant, lastNumber, onResult);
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

        // One for sound that is yet to come waits here, since a player may hold a speaker's message no longer than a
        // frame.
        long sentNs = Math.max(nowNs, message.captureNs() == null ? nowNs : message.captureNs());
        Entry before = entries.isEmpty() ? null : entries.get(entries.size() - 1);
        if (before != null && before.send.grant() == grant) {
            sentNs = Math.max(sentNs, before.send.sentNs());
        }
        Entry entry = new Entry(new SpeakMessage.Send(grant, number, sentNs, message), onResult);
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
            endAll(SendResult.UNSUPPORTED);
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
            if (entry.send.grant() == receipt.grant()
                    && entry.send.number() == receipt.number()
                    && !entry.isSettledAt(lane)) {
                entry.answers[lane] = receipt.result();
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
            if (nowNs >= entry.send.sentNs() + RoomMessage.LIFE_NS) {
                entries.remove(entry);
                entry.tell(SendResult.UNCONFIRMED);
            } else {
                sendIfDue(entry, nowNs);
                nextNs = Math.min(nextNs, support == Support.YES ? entry.dueNs : Long.MAX_VALUE);
            }
        }
        return nextNs;
    }

    /** The speaker has stopped. */
    void close() {
        endAll(SendResult.UNCONFIRMED);
    }

    private @Nullable SendResult refusal(OutgoingMessage message, long grant) {
        SendResult flaw = message.flaw(env.nowNs());
        if (flaw != null) {
            return flaw;
        } else if (support == Support.NO) {
            return SendResult.UNSUPPORTED;
        }
        return grant == 0 ? SendResult.NO_FLOOR : null;
    }

    private void sendIfDue(Entry entry, long nowNs) {
        if (support != Support.YES || nowNs < entry.dueNs) {
            return;
        }
        for (int lane = 0; lane < entry.answers.length; lane++) {
            if (!entry.isSettledAt(lane)) {
                toLane.accept(entry.send.write(out), lane);
            }
        }
        entry.dueNs = nowNs + entry.retryNs;
        entry.retryNs = Math.min(LONGEST_RETRY_NS, 2 * entry.retryNs);
    }

    private void endAll(SendResult result) {
        List<Entry> all = new ArrayList<>(entries);
        entries.clear();
        all.forEach(entry -> entry.tell(result));
    }
}
