package com.stagecast.relay.api;

import com.stagecast.relay.api.webhook.WebhookSender;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.host.http.HttpServer;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.host.http.TlsFiles;
import com.stagecast.relay.protocol.env.Env;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a member of the registry serves over HTTP, and the webhooks that it sends while it leads. */
public final class ApiServer implements AutoCloseable {
    /** Enough to refuse several times what the registry's own thread can take. They leave it half of the cores. */
    private static final int MOST_THREADS = 4;

    private final HttpServer http;
    private final WebhookSender webhooks;

    private ApiServer(HttpServer http, WebhookSender webhooks) {
        this.http = http;
        this.webhooks = webhooks;
    }

    /** May be called on any thread. The context is the registry's own. */
    public static ApiServer start(
            NodeContext context, Registry registry, InetSocketAddress local, @Nullable TlsFiles tls)
            throws IOException {
        return start(context, registry, local, tls, _ -> {});
    }

    /** The same, with routes that check their callers themselves. */
    public static ApiServer start(
            NodeContext context,
            Registry registry,
            InetSocketAddress local,
            @Nullable TlsFiles tls,
            Consumer<Routes> more)
            throws IOException {
        Env env = context.env();
        Function<String, Operations> onItsThread = room -> new Operations() {
            @Override
            public <A> void call(String requestId, Request<A> request, Consumer<Answer<A>> done) {
                registry.throttle().check(requestId, request);
                env.post(
                        room.isEmpty()
                                ? () -> registry.call(requestId, request, done)
                                : () -> registry.callFor(room, requestId, request, done));
            }
        };
        Routes routes = new ApiRoutes(
                        onItsThread, context.tokens(), System::currentTimeMillis, ForkJoinPool.commonPool())
                .routes();
        more.accept(routes);
        int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST_THREADS);
        HttpServer http = HttpServer.startOnThreads(threads, local, tls, Console.addTo(routes), env.counters());
        return new ApiServer(http, WebhookSender.start(env, registry.outbox()));
    }

    public InetSocketAddress address() {
        return http.address();
    }

    @Override
    public void close() {
        webhooks.close();
        http.close();
    }
}
