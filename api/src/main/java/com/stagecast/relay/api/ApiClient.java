package com.stagecast.relay.api;

import com.stagecast.relay.api.wire.Endpoint;
import com.stagecast.relay.api.wire.Endpoints;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.Write;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls the API from Java, on any thread. It stays with the member that last answered, and sends a request to the next
 * as well when that one fails or is slow. The request id makes this safe, and the first final answer wins.
 */
@SuppressWarnings("FutureReturnValueIgnored") // every outcome ends in a call's own future
public final class ApiClient implements Operations, AutoCloseable {
    /** Longer than a hand-off within one region, and short enough to pass a paused member while a new leader is being elected. */
    private static final Duration TRY_NEXT_AFTER = Duration.ofMillis(700);

    /** Longer than a hand-off across regions. A member that is finishing other calls is given this long. */
    private static final Duration LONGEST_CALL = Duration.ofSeconds(2);

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(50);

    /** As the API's {@code Retry-After} asks. The members share one leader, so the next would refuse it too. */
    private static final Duration PAUSE_AFTER_OVERLOAD = Duration.ofSeconds(1);

    /** Or calls that were refused together would all come back together. */
    private static final Duration JITTER_AFTER_OVERLOAD = Duration.ofMillis(500);

    private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(8);

    private final List<URI> members;
    private final List<Window> windows;

    /** When each member last finished a call. */
    private final AtomicLongArray succeededNs;

    private final Supplier<String> token;
    private final HttpClient http;
    private volatile int preferred;

    /**
     * Connects on first use.
     *
     * @param members the base URL of each member, or of a load balancer before them
     * @param trustedPem the certificates to trust in place of the JDK's
     */
    public ApiClient(List<URI> members, Supplier<String> token, @Nullable Path trustedPem) throws IOException {
        if (members.isEmpty()) {
            throw new IllegalArgumentException("the API needs at least one URL");
        }
        for (URI member : members) {
            if (member.getHost() == null || !List.of("https", "http").contains(String.valueOf(member.getScheme()))) {
                throw new IllegalArgumentException(member + " is not a URL such as https://host:7002");
            }
        }
        this.members = List.copyOf(members);
        windows = members.stream().map(_ -> new Window()).toList();
        long longAgoNs = System.nanoTime() - TRY_NEXT_AFTER.toNanos();
        succeededNs =
                new AtomicLongArray(members.stream().mapToLong(_ -> longAgoNs).toArray());
        this.token = token;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        http = (trustedPem == null ? builder : builder.sslContext(trusting(trustedPem))).build();
    }

    /** Makes a call under a fresh request id, and waits for its answer. */
    public <A> Answer<A> call(Request<A> request) {
        CompletableFuture<Answer<A>> answer = new CompletableFuture<>();
        call("", request, answer::complete);
        return answer.join();
    }

    @Override
    public <A> void call(String requestId, Request<A> request, Consumer<Answer<A>> done) {
        Call<A> call = new Call<>(requestId.isEmpty() ? UUID.randomUUID().toString() : requestId, request);
        try {
            RequestChecks.checked(requestId, request); // an empty name or a dot would change the path's meaning
            call.attempt(preferred);
        } catch (RefusedException e) {
            call.answer.complete(e.toAnswer());
        }
        call.answer
                .orTimeout(GIVE_UP_AFTER.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> call.lastFailure)
                .thenAcceptAsync(done);
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private final class Call<A> {
        final String requestId;
        final Request<A> request;
        final Endpoint endpoint;
        final CompletableFuture<Answer<A>> answer = new CompletableFuture<>();
        final AtomicInteger unanswered = new AtomicInteger();
        /** The copies that were sent and may yet be applied. */
        final AtomicInteger inDoubt = new AtomicInteger();

        volatile Answer<A> lastFailure = new Answer.Failed<>(Problem.UNAVAILABLE, "no member of the registry answered");

        Call(String requestId, Request<A> request) {
            this.requestId = requestId;
            this.request = request;
            this.endpoint = Endpoints.of(request);
        }

        void attempt(int member) {
            if (answer.isDone()) {
                return;
            }
            // Doubling, since if every member is slow, more copies and their new connections would only slow them more.
            long patienceMs = TRY_NEXT_AFTER.toMillis() << unanswered.getAndIncrement();
            CompletableFuture<Boolean> moveOn = new CompletableFuture<>();
            CompletableFuture<Boolean> isSlow = new CompletableFuture<>();
            watch(
                    member,
                    TimeUnit.MILLISECONDS.toNanos(patienceMs),
                    System.nanoTime() + LONGEST_CALL.toNanos(),
                    isSlow);
            isSlow.thenAccept(moveOn::complete);
            Consumer<Answer<A>> onResult = result -> {
                unanswered.decrementAndGet();
                isSlow.cancel(false);
                if (result instanceof Answer.Ok<A>) {
                    succeededNs.set(member, System.nanoTime());
                }
                if (result instanceof Answer.Failed<A> failed
                        && failed.problem().isRetryable()) {
                    lastFailure = result;
                    moveOn.completeOnTimeout(true, pauseMs(failed.problem()), TimeUnit.MILLISECONDS);
                } else if (answer.complete(result)) {
                    preferred = member;
                    moveOn.cancel(false);
                }
            };
            Window window = windows.get(member);
            Runnable request = () -> send(member).thenAccept(onResult);
            if (window.enter(request)) {
                answer.whenComplete((_, _) -> window.withdraw(request));
                moveOn.thenRun(() -> {
                    // A call that is still waiting here moves, or a backlog would be worked off by every member.
                    if (window.withdraw(request)) {
                        unanswered.decrementAndGet();
                    }
                    attempt((member + 1) % members.size());
                });
            } else {
                answer.complete(new Answer.Failed<>(
                        Problem.OVERLOADED, "this client has " + Window.MAX_WAITING + " calls waiting already"));
            }
        }

        /** Takes the member for slow after the wait, or later while it goes on finishing other calls. */
        private void watch(int member, long waitNs, long latestNs, CompletableFuture<Boolean> isSlow) {
            CompletableFuture<Boolean> timer =
                    new CompletableFuture<Boolean>().completeOnTimeout(true, waitNs, TimeUnit.NANOSECONDS);
            isSlow.whenComplete((_, _) -> timer.cancel(false));
            timer.thenRun(() -> {
                long nowNs = System.nanoTime();
                long moreNs = Math.min(succeededNs.get(member) + TRY_NEXT_AFTER.toNanos() - nowNs, latestNs - nowNs);
                if (moreNs > 0) {
                    watch(member, moreNs, latestNs, isSlow);
                } else {
                    isSlow.complete(true);
                }
            });
        }

        /** It may run on any thread, so whatever fails, the token's supplier included, ends in the future. */
        private CompletableFuture<Answer<A>> send(int member) {
            long sentNs = System.nanoTime();
            return CompletableFuture.completedFuture(members.get(member))
                    .thenApply(this::encode)
                    .thenCompose(this::sendCopy)
                    .whenCompleteAsync((_, failure) -> windows.get(member).leave(outcome(sentNs, failure)))
                    .thenApply(this::decode)
                    .thenApply(this::unlessInDoubt)
                    .exceptionally(failure -> unavailable(members.get(member) + ": " + describe(failure)));
        }

        private CompletableFuture<HttpResponse<byte[]>> sendCopy(HttpRequest copy) {
            inDoubt.incrementAndGet();
            return http.sendAsync(copy, HttpResponse.BodyHandlers.ofByteArray()).whenComplete((_, failure) -> {
                if (failure != null
                        && (causeOf(failure) instanceof ConnectException
                                || causeOf(failure) instanceof SSLHandshakeException)) {
                    inDoubt.decrementAndGet();
                }
            });
        }

        /** A token or a rate is checked by one member alone, so its refusal says nothing of a copy that another has taken. */
        private Answer<A> unlessInDoubt(Answer<A> result) {
            if (request instanceof Write
                    && result instanceof Answer.Failed<A>(Problem problem, String message)
                    && (problem == Problem.UNAUTHENTICATED
                            || problem == Problem.FORBIDDEN
                            || problem == Problem.RATE_LIMITED)
                    && inDoubt.decrementAndGet() > 0) {
                return unavailable(
                        "one copy of the request may have been applied, and another was refused: " + message);
            }
            return result;
        }

        private HttpRequest encode(URI member) {
            Endpoint.Encoded encoded = endpoint.encode(request);
            return HttpRequest.newBuilder(URI.create(member.toString().replaceFirst("/+$", "") + encoded.target()))
                    .timeout(GIVE_UP_AFTER)
                    .header("Authorization", "Bearer " + token.get())
                    .header("Content-Type", Json.MEDIA_TYPE)
                    .header(Endpoints.REQUEST_ID_HEADER, requestId)
                    .method(endpoint.method(), HttpRequest.BodyPublishers.ofByteArray(encoded.body()))
                    .build();
        }

        @SuppressWarnings("unchecked") // Endpoint.of ties a request to its answer's class
        private Answer<A> decode(HttpResponse<byte[]> response) {
            try {
                if (response.statusCode() == endpoint.successStatus()) {
                    return new Answer.Ok<>((A) Json.MAPPER.readValue(response.body(), endpoint.answer()));
                }
                ErrorBody error = Json.MAPPER.readValue(response.body(), ErrorBody.class);
                return new Answer.Failed<>(error.error(), error.message());
            } catch (IOException e) {
                return unavailable(response.uri() + " answered " + response.statusCode() + ", but not as the API does");
            }
        }

        private Answer<A> unavailable(String message) {
            return new Answer.Failed<>(Problem.UNAVAILABLE, message);
        }
    }

    private static long pauseMs(Problem problem) {
        return problem == Problem.OVERLOADED
                ? PAUSE_AFTER_OVERLOAD.toMillis()
                        + ThreadLocalRandom.current().nextLong(JITTER_AFTER_OVERLOAD.toMillis())
                : PAUSE_AFTER_FAILURE.toMillis();
    }

    private static Window.Outcome outcome(long sentNs, @Nullable Throwable failure) {
        if (failure != null) {
            return Window.Outcome.NO_ANSWER;
        }
        return System.nanoTime() - sentNs < LONGEST_CALL.toNanos() ? Window.Outcome.PROMPT : Window.Outcome.SLOW;
    }

    private static String describe(Throwable failure) {
        return Objects.requireNonNullElse(causeOf(failure).getMessage(), "cannot connect");
    }

    private static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    public static SSLContext trusting(Path pem) throws IOException {
        try (InputStream in = Files.newInputStream(pem)) {
            return trusting(CertificateFactory.getInstance("X.509").generateCertificates(in));
        } catch (GeneralSecurityException e) {
            throw new IOException(pem + " does not hold PEM certificates", e);
        }
    }

    public static SSLContext trusting(Collection<? extends Certificate> authorities)
            throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (Certificate certificate : authorities) {
            store.setCertificateEntry("trusted-" + store.size(), certificate);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
