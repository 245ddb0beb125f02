package com.stagecast.relay.server.browser;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.SenderInbox;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A simulated browser's messages. It asks for them as web/src/inbox.ts does, and puts them in order as the SDK does. */
final class WebInbox {
    private static final long FIRST_ASK_NS = 40 * Timing.MS;
    private static final long ASK_EVERY_NS = 250 * Timing.MS;
    private static final int STATUSES_TO_KNOW_SENDERS = 4;
    private static final long NEVER = Long.MAX_VALUE;

    private final Env env;
    private final ListenerEvents events;
    private final long startedNs;
    private final Map<String, Run> runs = new LinkedHashMap<>();
    private int statuses;
    private long floorGrant;

    /** One sender's messages, and the socket on which it was last heard of. */
    private static final class Run {
        final SenderInbox inbox = new SenderInbox();
        SocketLine source;
        long askAtNs = NEVER;

        Run(SocketLine source) {
            this.source = source;
        }
    }

    WebInbox(Env env, ListenerEvents events) {
        this.env = env;
        this.events = events;
        startedNs = env.nowNs();
    }

    /** For the path of each of its sockets. */
    String query() {
        return events.wantsMessages() ? "?wants=messages" : "";
    }

    void onStatus(JsonNode status) {
        statuses++;
        floorGrant = Math.max(floorGrant, status.path("grant").asLong());
    }

    /** Takes a message or a manifest. */
    void onItem(SocketLine from, JsonNode item) {
        String id = item.path("sender").asText();
        Run run = runs.computeIfAbsent(id, _ -> new Run(from));
        run.source = from;
        int dot = id.indexOf('.');
        MessageSender sender = new MessageSender(
                Long.parseLong(id.substring(0, dot)),
                Long.parseUnsignedLong(id.substring(dot + 1)),
                item.path("participant").asText());
        if (item.has("number")) {
            RoomMessage message = message(sender, from, item);
            run.inbox.onMessage(message, message.sentNs() < startedNs - Timing.MAX_AGE_NS, env.nowNs());
        } else {
            Manifest manifest = manifest(sender, from, item);
            boolean isNew = statuses >= STATUSES_TO_KNOW_SENDERS;
            run.inbox.onManifest(manifest, isNew ? 1 : manifest.first(), isNew, false, env.nowNs());
            if (!isNew) {
                run.inbox.onExpiredSoonAfterJoin(manifest.first() - 1);
            }
        }
        env.post(() -> {}); // the socket may belong to another machine
    }

    /** Hands over what is ready, asks for what is missing, and returns when to call again. */
    long onTick() {
        long dueNs = NEVER;
        for (Map.Entry<String, Run> each : runs.entrySet()) {
            Run run = each.getValue();
            handOver(run.inbox);
            ask(each.getKey(), run);
            dueNs = Math.min(dueNs, Math.min(run.askAtNs, run.inbox.dueNs()));
        }
        return dueNs;
    }

    private void handOver(SenderInbox inbox) {
        for (boolean more = true; more; ) {
            RoomMessage message = inbox.poll(floorGrant, env.nowNs());
            MessageSender sender = inbox.sender();
            long missed = inbox.takeMissed();
            if (missed > 0 && sender != null) {
                events.onMessagesMissed(sender, missed);
            }
            if (message != null) {
                events.onMessage(message);
            }
            more = message != null;
        }
    }

    private void ask(String id, Run run) {
        long nowNs = env.nowNs();
        Wanted wanted = run.inbox.wanted(nowNs);
        if (wanted == null && !run.inbox.awaitsVouching()) {
            run.askAtNs = NEVER;
        } else if (run.askAtNs == NEVER) {
            run.askAtNs = nowNs + FIRST_ASK_NS;
        } else if (nowNs >= run.askAtNs) {
            run.askAtNs = nowNs + ASK_EVERY_NS;
            List<Long> numbers = wanted == null ? List.of() : wanted.numbers();
            run.source.say("!resend " + id
                    + numbers.stream().map(number -> " " + number).collect(Collectors.joining()));
        }
    }

    private RoomMessage message(MessageSender sender, SocketLine from, JsonNode item) {
        return new RoomMessage(
                sender,
                item.path("number").asLong(),
                localNs(from, item.path("sentMs")),
                item.hasNonNull("captureMs") ? localNs(from, item.path("captureMs")) : RoomMessage.NO_CAPTURE,
                item.path("topic").asText(),
                Base64.getDecoder().decode(item.path("data").asText()),
                item.path("retain").asBoolean());
    }

    private Manifest manifest(MessageSender sender, SocketLine from, JsonNode item) {
        List<Long> retained = new ArrayList<>();
        item.path("retained").forEach(number -> retained.add(number.asLong()));
        long last = item.path("last").asLong();
        return new Manifest(
                sender,
                item.path("first").asLong(),
                last,
                last,
                retained,
                item.path("floorGrant").asLong(),
                item.hasNonNull("untilMs") ? localNs(from, item.path("untilMs")) : Manifest.UNVOUCHED);
    }

    private long localNs(SocketLine from, JsonNode serverMs) {
        return env.nowNs() - from.ageNs((long) (serverMs.asDouble() * Timing.MS));
    }
}
