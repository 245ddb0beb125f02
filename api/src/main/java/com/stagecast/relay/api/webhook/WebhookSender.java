package com.stagecast.relay.api.webhook;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.reports.Outbox;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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
    private static final Duration COMMIT_INTERVAL = Duration.ofMillis(5);
    private static final Duration POST_TIMEOUT = Duration.ofSeconds(20);
    private static final long FIRST_RETRY_NS = Timing.SECOND / 2;
    private static final long LONGEST_RETRY_NS = 60 * Timing.SECOND;

    /** A receiver that asks for longer is tried again sooner, since events are kept only for so long. */
    private static final long LONGEST_ASKED_NS = 3600 * Timing.SECOND;

    private static final int GONE = 410;

    private final Env env;
    private final Outbox outbox;
    private final Map<String, Receiver> receivers = new HashMap<>();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    private final ExecutorService posts = Executors.newVirtualThreadPerTaskExecutor();
    private boolean pollsSoon;

    private static final class Receiver {
        long taken;
        long postAtNs;
        long retryNs = FIRST_RETRY_NS;
    }

    /** Why a receiver did not take a post, and what it asked for. */
    private record Failure(String reason, long waitNs, boolean gone) {}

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
    public void close() {
        timer.shutdownNow();
        posts.shutdownNow();
    }

    private void poll() {
        List<Read.Webhook> hooks = outbox.webhooks();
        receivers.keySet().retainAll(hooks.stream().map(WebhookSender::key).toList());
        for (Read.Webhook hook : hooks) {
            Receiver receiver = receivers.computeIfAbsent(key(hook), _ -> new Receiver());
            if (receiver.taken > hook.delivered()) {
                // The log fixes where the next page ends, so that another leader would post the same one.
                outbox.onDelivered(hook.name(), receiver.taken);
                pollSoon();
            } else if (env.nowNs() >= receiver.postAtNs) {
                post(hook, receiver, outbox.nextPage(hook.name()));
            }
        }
    }

    private void pollSoon() {
        if (!pollsSoon) {
            pollsSoon = true;
            CompletableFuture.delayedExecutor(COMMIT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, env::post)
                    .execute(() -> {
                        pollsSoon = false;
                        poll();
                    });
        }
    }

    private void post(Read.Webhook hook, Receiver receiver, Read.EventPage page) {
        if (page.events().isEmpty() || posts.isShutdown()) {
            return;
        }
        WebhookPost post = new WebhookPost(hook.url(), outbox.secrets(hook.name()), page, env.wallMs());
        Future<WebhookPost.Answer> answer = posts.submit(post::send);
        receiver.postAtNs = Long.MAX_VALUE;
        Thread.startVirtualThread(() -> {
            Failure failure = failureOf(answer);
            env.post(() -> onPosted(hook, receiver, page.next(), failure));
        });
    }

    /** Waits for a post, however it ends. Returns why the receiver did not take it, or null if it did. */
    private static @Nullable Failure failureOf(Future<WebhookPost.Answer> post) {
        try {
            WebhookPost.Answer answer = post.get(POST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            long waitNs = Math.min(TimeUnit.NANOSECONDS.convert(answer.retryAfter()), LONGEST_ASKED_NS);
            return answer.status() / 100 == 2
                    ? null
                    : new Failure("it answered " + answer.status(), waitNs, answer.status() == GONE);
        } catch (ExecutionException e) {
            return new Failure(String.valueOf(e.getCause()), 0, false);
        } catch (TimeoutException | InterruptedException e) {
            post.cancel(true);
            return new Failure("it did not answer within " + POST_TIMEOUT.toSeconds() + " s", 0, false);
        }
    }

    /** A webhook that is given a new URL, or made again, starts without the old one's back-off. */
    private static String key(Read.Webhook hook) {
        return hook.secret() + hook.url();
    }

    /** The log names a webhook, and never its URL, which may hold a secret. */
    private void onPosted(Read.Webhook hook, Receiver receiver, long lastEvent, @Nullable Failure failure) {
        boolean wasFailing = receiver.retryNs > FIRST_RETRY_NS;
        env.counters()
                .get("webhook_posts_total:" + (failure == null ? "taken" : "failed"))
                .increment();
        if (failure == null) {
            if (wasFailing) {
                LOG.info("webhook {} works again", hook.name());
            }
            receiver.taken = lastEvent;
            receiver.postAtNs = 0;
            receiver.retryNs = FIRST_RETRY_NS;
            poll();
            return;
        }
        if (failure.gone()) {
            LOG.warn("webhook {} answered 410, and is disabled until it is set again", hook.name());
            outbox.onGone(hook);
        } else if (!wasFailing) {
            LOG.warn("webhook {} fails, and will be tried until it works: {}", hook.name(), failure.reason());
        }
        receiver.postAtNs = env.nowNs() + Math.max(receiver.retryNs, failure.waitNs());
        receiver.retryNs = Math.min(2 * receiver.retryNs, LONGEST_RETRY_NS);
    }
}
