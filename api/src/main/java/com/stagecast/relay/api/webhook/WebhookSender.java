package com.stagecast.relay.api.webhook;

import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.Outbox;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts events to webhooks, in order and at least once. Each receiver has one post in flight, on a thread of its own,
 * and no queue but its place in the event log, so a slow or dead one delays nothing else. The state here belongs to
 * the registry's thread.
 */
public final class WebhookSender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WebhookSender.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration POST_TIMEOUT = Duration.ofSeconds(10);
    private static final long FIRST_RETRY_NS = Timing.SECOND / 2;
    private static final long LONGEST_RETRY_NS = 60 * Timing.SECOND;

    private final Env env;
    private final Outbox outbox;
    private final Map<String, Receiver> receivers = new HashMap<>();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    private @Nullable HttpClient http;

    private static final class Receiver {
        long delivered;
        long postAtNs;
        long retryNs = FIRST_RETRY_NS;
    }

    private WebhookSender(Env env, Outbox outbox) {
        this.env = env;
        this.outbox = outbox;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // it runs until the timer is shut down
    public static WebhookSender start(Env env, Outbox outbox) {
        WebhookSender sender = new WebhookSender(env, outbox);
        sender.timer.scheduleWithFixedDelay(
                () -> env.post(sender::poll), 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return sender;
    }

    @Override
    public synchronized void close() {
        timer.shutdownNow();
        if (http != null) {
            http.shutdownNow();
        }
    }

    private void poll() {
        List<Read.Webhook> hooks = outbox.webhooks();
        receivers.keySet().retainAll(hooks.stream().map(WebhookSender::key).toList());
        for (Read.Webhook hook : hooks) {
            Receiver receiver = receivers.computeIfAbsent(key(hook), _ -> new Receiver());
            if (env.nowNs() >= receiver.postAtNs) {
                Read.EventPage page = outbox.eventsAfter(Math.max(hook.delivered(), receiver.delivered));
                if (!page.events().isEmpty()) {
                    receiver.postAtNs = Long.MAX_VALUE;
                    long wallMs = env.wallMs();
                    List<String> secrets = outbox.secrets(hook.name());
                    Thread.startVirtualThread(() -> {
                        String failure = post(hook, secrets, page, wallMs);
                        env.post(() -> onPosted(hook, receiver, page.next(), failure));
                    });
                }
            }
        }
    }

    /** A webhook that is given a new URL, or made again, starts without the old one's back-off. */
    private static String key(Read.Webhook hook) {
        return hook.secret() + hook.url();
    }

    private void onPosted(Read.Webhook hook, Receiver receiver, long lastEvent, @Nullable String failure) {
        boolean taken = failure == null;
        boolean wasFailing = receiver.retryNs > FIRST_RETRY_NS;
        // By name, since a URL may hold a secret.
        if (!taken && !wasFailing) {
            LOG.warn("webhook {} fails, and will be tried until it works: {}", hook.name(), failure);
        } else if (taken && wasFailing) {
            LOG.info("webhook {} works again", hook.name());
        }
        env.counters()
                .get("webhook_posts_total:" + (taken ? "taken" : "failed"))
                .increment();
        if (taken) {
            receiver.delivered = lastEvent;
            receiver.postAtNs = 0;
            receiver.retryNs = FIRST_RETRY_NS;
            outbox.onDelivered(hook.name(), lastEvent);
            poll();
        } else {
            receiver.postAtNs = env.nowNs() + receiver.retryNs;
            receiver.retryNs = Math.min(2 * receiver.retryNs, LONGEST_RETRY_NS);
        }
    }

    /** Returns why the receiver did not take the page, or null if it did. */
    private @Nullable String post(Read.Webhook hook, List<String> secrets, Read.EventPage page, long wallMs) {
        byte[] body = Json.write(page);
        String id = "events_" + page.events().getFirst().id() + "_" + page.next();
        HttpRequest request = HttpRequest.newBuilder(URI.create(hook.url()))
                .timeout(POST_TIMEOUT)
                .header("Content-Type", Json.MEDIA_TYPE)
                .header("webhook-id", id)
                .header("webhook-timestamp", Long.toString(wallMs / 1000))
                .header(
                        "webhook-signature",
                        secrets.stream()
                                .map(secret -> WebhookSignature.of(secret, id, wallMs / 1000, body))
                                .collect(Collectors.joining(" ")))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        try {
            HttpResponse<InputStream> response = client().send(request, HttpResponse.BodyHandlers.ofInputStream());
            response.body().close(); // unread, since a receiver could send one without end
            return response.statusCode() / 100 == 2 ? null : "it answered " + response.statusCode();
        } catch (IOException | InterruptedException e) {
            return e.toString();
        }
    }

    /** Made on first use, since it loads the whole of TLS and most clusters have no webhook. */
    private synchronized HttpClient client() {
        if (http == null) {
            http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        }
        return http;
    }
}
