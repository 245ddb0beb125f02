package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.ReactionTotals;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.ItemSection;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a listener gets besides audio, from whichever server. It hands messages and values to the application, and asks for lost messages. */
final class Inbox {
    /** Those of a long show's earlier speakers are forgotten first. No server still has their messages. */
    private static final int MOST_SENDERS = 128;

    /** Servers name every sender once a second. So the live messages of one that appears after this much audio are all owed. */
    private static final long KNOWS_SENDERS_AFTER_NS = 3 * Timing.SECOND;

    /** In a shorter silence, no message can have lived its life unnoticed. */
    private static final long OUTAGE_NS = 3 * Timing.SECOND;

    private static final long LONGEST_STEP_NS = 200 * Timing.MS;

    /** More than a message's date can be out by, on a path that carries audio. */
    private static final long DATE_ERROR_NS = 500 * Timing.MS;

    /** A hole may be a datagram that was overtaken. */
    private static final long FIRST_ASK_NS = 20 * Timing.MS;

    /** If the server itself lacks a message, all of its listeners find out at once, and most should get it before they ask. */
    private static final long SCATTER_NS = 100 * Timing.MS;

    private static final long LONGEST_RETRY_NS = 300 * Timing.MS;

    /** Of the requests in a row, every so many goes to the standby. */
    private static final int STANDBY_ONE_IN = 3;

    final int interests;

    private final Env env;
    private final ListenerEvents events;
    private final Consumer<Runnable> aside;
    private final BooleanSupplier hasSlept;
    private final Map<MessageSender, SenderInbox> bySender = new LinkedHashMap<>();

    /** Those that have something to hand over, to ask for or to give up. */
    private final List<SenderInbox> busy = new ArrayList<>();

    private long dialledNs;
    private long joinedNs;
    private long series = -1;
    private long firstLine;
    private long heardForNs;
    private long heardNs;
    private long outageEndedNs = Long.MIN_VALUE / 2;
    private long askAtNs = Long.MAX_VALUE;
    private int asks;
    private int listeners = -1;
    private ReactionTotals reactions = ReactionTotals.NONE;

    /** @param hasSlept looks whether the device has slept, and if so calls {@link #onSleep} */
    Inbox(Env env, ListenerEvents events, Consumer<Runnable> aside, BooleanSupplier hasSlept) {
        this.env = env;
        this.events = events;
        this.aside = aside;
        this.hasSlept = hasSlept;
        interests = (events.wantsMessages() ? Interests.MESSAGES : 0)
                | (events.wantsListenerCount() ? Interests.LISTENER_COUNT : 0)
                | (events.wantsReactions() ? Interests.REACTIONS : 0);
    }

    /** Takes the body of an audio datagram, and passes over its section of items, if it has one. */
    void onBody(Line from, Reader body, long stampNs, long nowNs) {
        if (!ItemSection.isAt(body)) {
            return;
        }
        List<RoomItem> items = new ArrayList<>();
        int flags = ItemSection.read(body, stampNs, items);
        from.itemFlags = flags;
        asks = body.remaining() == 0 ? 0 : asks; // it is most likely an answer
        for (RoomItem item : items) {
            if (item instanceof RoomMessage message) {
                SenderInbox inbox = inboxOf(message.sender());
                if (inbox != null) {
                    inbox.onMessage(message, message.sentNs() < dialledNs - DATE_ERROR_NS, nowNs);
                }
            } else if (item instanceof Manifest manifest) {
                onManifest(manifest, (flags & ItemSection.GREETING) != 0 && from.id == firstLine, flags, nowNs);
            } else if (item instanceof RoomValue value) {
                onValue(value);
            }
        }
    }

    /** A server that has the room's feed has been heard. */
    void onFed(long nowNs) {
        outageEndedNs = heardForNs > 0 && nowNs - heardNs >= OUTAGE_NS ? nowNs : outageEndedNs;
        heardForNs += Math.min(nowNs - heardNs, LONGEST_STEP_NS);
        heardNs = nowNs;
    }

    void onSleep() {
        for (SenderInbox inbox : bySender.values()) {
            inbox.onSleep();
        }
    }

    /** Only the greeting of its first join says what came before it. */
    void onJoined(Line line) {
        if (firstLine == 0) {
            firstLine = line.id;
            dialledNs = line.dialedNs;
            joinedNs = env.nowNs();
        }
    }

    /** Hands over what is ready, asks for what is missing, and returns when to call again. */
    long onTick(Gate gate, Lines lines, Status status) {
        long dueNs = Long.MAX_VALUE;
        List<Wanted> lacking = busy.isEmpty() ? Collections.emptyList() : new ArrayList<>();
        for (int i = 0; i < busy.size() && !status.hasEnded(); i++) {
            SenderInbox inbox = busy.get(i);
            handOver(inbox, gate, status);
            Wanted wanted = inbox.wanted(env.nowNs());
            if (wanted != null) {
                lacking.add(wanted);
            } else if (inbox.dueNs() == Long.MAX_VALUE) {
                busy.remove(i--);
            }
            dueNs = Math.min(dueNs, inbox.dueNs());
        }
        return Math.min(dueNs, ask(lacking, gate, lines));
    }

    /** Hands over the backend's last messages, and reports those that it still lacks. */
    void onRoomEnded(Gate gate, Status status) {
        for (SenderInbox inbox : bySender.values()) {
            inbox.onRoomEnded(env.nowNs());
            handOver(inbox, gate, status);
        }
    }

    private void onManifest(Manifest manifest, boolean isGreeting, int flags, long nowNs) {
        SenderInbox inbox = inboxOf(manifest.sender().unnamed());
        if (inbox == null) {
            return;
        }
        boolean knowsSenders = heardForNs >= KNOWS_SENDERS_AFTER_NS;
        // Without an outage, a new sender's expired messages are from before the join: its brokers have been replaced
        // since.
        boolean wasCutOff = nowNs - heardNs >= OUTAGE_NS || nowNs - outageEndedNs < KNOWS_SENDERS_AFTER_NS;
        long start = isGreeting ? manifest.last() + 1 : knowsSenders && wasCutOff ? 1 : manifest.first();
        long beforeNs = inbox.vouchedUntilNs();
        inbox.onManifest(manifest, start, isGreeting || knowsSenders, (flags & ItemSection.MORE) != 0, nowNs);
        if (nowNs - joinedNs < RoomMessage.LIFE_NS - DATE_ERROR_NS) {
            inbox.onExpiredSoonAfterJoin(manifest.first() - 1);
        }
        long untilNs = inbox.vouchedUntilNs();
        if (untilNs > beforeNs) {
            aside.accept(() -> events.onVouched(manifest.sender(), untilNs - Gate.HAND_OVER_NS));
        }
    }

    private void onValue(RoomValue value) {
        if (value.interest() == Interests.LISTENER_COUNT && value.listeners() != listeners) {
            listeners = value.listeners();
            aside.accept(() -> events.onListenerCount(value.listeners()));
        } else if (value.interest() == Interests.REACTIONS) {
            ReactionTotals highest = reactions.max(ReactionTotals.read(new Reader(value.data())));
            if (!highest.byName().equals(reactions.byName())) {
                reactions = highest;
                aside.accept(() -> events.onReactions(highest.byName()));
            }
        }
    }

    /** Null for a series of the backend that a later one has replaced. */
    private @Nullable SenderInbox inboxOf(MessageSender sender) {
        if (sender.isBackend() && sender.source() < series) {
            return null;
        }
        series = sender.isBackend() ? sender.source() : series;
        SenderInbox inbox = bySender.remove(sender);
        inbox = inbox == null ? new SenderInbox() : inbox;
        bySender.put(sender, inbox);
        if (bySender.size() > MOST_SENDERS) {
            busy.remove(bySender.remove(bySender.keySet().iterator().next()));
        }
        if (!busy.contains(inbox)) {
            busy.add(inbox);
        }
        return inbox;
    }

    private void handOver(SenderInbox inbox, Gate gate, Status status) {
        while (!status.hasEnded()) {
            RoomMessage message = inbox.poll(gate.floorGrant(), env.nowNs());
            MessageSender sender = inbox.sender();
            long missed = inbox.takeMissed();
            if (missed > 0 && sender != null) {
                aside.accept(() -> events.onMessagesMissed(sender, missed));
            }
            if (message == null || status.hasEnded()) {
                return;
            }
            aside.accept(() -> handOver(message));
        }
    }

    /** The last look at the clock, after whatever an earlier callback or a lock has taken. */
    private void handOver(RoomMessage message) {
        boolean mayBeFenced =
                !message.sender().isBackend() && (hasSlept.getAsBoolean() || env.nowNs() >= message.expiresNs());
        if (!mayBeFenced && !SenderInbox.isStale(message, env.nowNs())) {
            events.onMessage(message);
        } else {
            events.onMessagesMissed(message.sender(), 1);
        }
    }

    private long ask(List<Wanted> lacking, Gate gate, Lines lines) {
        long nowNs = env.nowNs();
        if (lacking.isEmpty()) {
            asks = 0;
            askAtNs = Long.MAX_VALUE;
        } else if (askAtNs == Long.MAX_VALUE) {
            askAtNs = nowNs + FIRST_ASK_NS + Math.floorMod(firstLine, SCATTER_NS);
        } else if (nowNs >= askAtNs) {
            Line server = lines.server();
            int flags = server == null ? ItemSection.BUSY : server.itemFlags;
            Line standby = lines.standby();
            boolean hasStandby = standby != null && standby.keys() != null;
            boolean isBusy = (flags & ItemSection.BUSY) != 0;
            Line line = hasStandby && (isBusy || ++asks % STANDBY_ONE_IN == 0) ? standby : isBusy ? null : server;
            if (line != null && (flags & ItemSection.LINK_FULL) == 0 && !isJammed(gate.jam, nowNs)) {
                for (Wanted wanted : lacking) {
                    line.send(new Request.ResendMessages(wanted));
                }
            }
            long restNs = isBusy ? LONGEST_RETRY_NS : Math.min(LONGEST_RETRY_NS, (asks + 1) * SCATTER_NS / 2);
            askAtNs = nowNs + restNs + (line == null ? 0 : line.rttNs());
        }
        return askAtNs;
    }

    /** A link whose answers are slow, or a cell that is short of CPU, needs all that it has for the audio. */
    private static boolean isJammed(Jam jam, long nowNs) {
        return jam.isOn(nowNs) || jam.isOverload(nowNs) || jam.ration.waitNs(nowNs) > 0;
    }
}
