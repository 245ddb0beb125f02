package com.stagecast.relay.server.join;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.protocol.secure.Trust;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The server's end of an {@link Enrolment}. It asks the registry's members in turn, so that none with old files holds it back. */
final class EnrolmentClient {
    /** A little longer than the registry takes to answer at worst. It covers the whole answer, unlike a request's own timeout. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private static final Duration ASK_NEXT_AFTER = Duration.ofSeconds(1);
    private static final int MAX_AUTHORITY_BYTES = 1 << 20;

    private static final String OF_ANOTHER_CLUSTER = "its certificate is not from the authority in the join token";

    private final List<URI> given;
    private final Path tokenFile;
    private final Authorities authorities;
    private volatile List<URI> members = List.of();
    private volatile JoinToken token;
    private volatile @Nullable Trust cluster;
    private int turn;

    /** A grant, and where it came from. */
    record Granted(Enrolment.Grant grant, URI member, SSLSession session) {}

    EnrolmentClient(List<URI> given, Path tokenFile) throws IOException {
        this.given = given;
        this.tokenFile = tokenFile;
        token = JoinToken.read(tokenFile)
                .orElseThrow(() -> new IllegalArgumentException(
                        tokenFile + " holds no join token. Mint one with `stagecast keys join-token`"));
        authorities = new Authorities(token.authority());
    }

    /** The caller closes them. */
    Authorities authorities() {
        return authorities;
    }

    /** The URLs that it was given come after these, since their hosts may have left the cluster. */
    void setMembers(List<URI> present) {
        members = present;
    }

    /** From now on a member's identity can vouch for a new certificate authority. */
    void knowMembersBy(Trust trust) {
        cluster = trust;
    }

    /**
     * Asks each member once at most, on one thread at a time. If none grants it, this throws {@link RefusedException} if any gave a
     * final no, {@link SSLHandshakeException} if all are of another cluster, and otherwise {@link IOException}.
     *
     * @param first those to ask out of turn
     */
    Granted send(Enrolment enrolment, List<URI> first) throws IOException, InterruptedException {
        followTokenFile();
        List<URI> inTurn = new ArrayList<>(members);
        Collections.rotate(inTurn, -turn++);
        List<URI> order =
                Stream.of(first, inTurn, given).flatMap(List::stream).distinct().toList();
        Map<URI, Future<Granted>> asked = new LinkedHashMap<>();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            CompletionService<Granted> answers = new ExecutorCompletionService<>(threads);
            for (int failed = 0; failed < order.size(); ) {
                if (asked.size() < order.size()) {
                    URI member = order.get(asked.size());
                    asked.put(member, answers.submit(() -> ask(member, enrolment)));
                }
                boolean isLast = asked.size() == order.size();
                Future<Granted> answer =
                        answers.poll((isLast ? PATIENCE : ASK_NEXT_AFTER).toMillis(), TimeUnit.MILLISECONDS);
                if (answer != null && answer.state() == Future.State.SUCCESS) {
                    return answer.resultNow();
                } else if (answer != null) {
                    failed++;
                } else if (isLast) {
                    break;
                }
            }
            throw failureOf(asked);
        } finally {
            threads.shutdownNow();
        }
    }

    /** Asks all members at once, and returns the grants that come in time. */
    List<Granted> sendToAll(Enrolment enrolment, Duration within) throws InterruptedException {
        List<Callable<Granted>> calls = members.stream()
                .<Callable<Granted>>map(member -> () -> ask(member, enrolment))
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return threads.invokeAll(calls, within.toMillis(), TimeUnit.MILLISECONDS).stream()
                    .filter(answer -> answer.state() == Future.State.SUCCESS)
                    .map(Future::resultNow)
                    .toList();
        }
    }

    private Granted ask(URI member, Enrolment enrolment) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(at(member, Enrolment.PATH))
                .header("Authorization", "Bearer " + token.text())
                .header("Content-Type", Json.MEDIA_TYPE)
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(enrolment)))
                .build();
        HttpResponse<byte[]> response;
        try {
            response = authorities.client().send(request, HttpResponse.BodyHandlers.ofByteArray());
        } catch (SSLHandshakeException e) {
            learnAuthorityFrom(member);
            throw e;
        }
        if (response.statusCode() == 200) {
            JsonNode grant = Json.MAPPER.readTree(response.body());
            if (grant.has("identity") && !grant.has("levels")) {
                throw new RefusedException(
                        Problem.CONFLICT,
                        "this server is too new: " + member
                                + " runs release 0.5.0 or before. Start it with the cluster's release, or upgrade the cluster first");
            }

            return new Granted(
                    Json.MAPPER.readValue(response.body(), Enrolment.Grant.class),
                    member,
                    response.sslSession().orElseThrow());
        }
        ErrorBody error = Json.MAPPER.readValue(response.body(), ErrorBody.class);
        if (error.retryable()) {
            throw new IOException(error.message());
        }
        throw new RefusedException(error.error(), error.message());
    }

    private void learnAuthorityFrom(URI member) throws IOException, InterruptedException {
        Trust trust = cluster;
        if (trust == null) {
            return;
        }
        String nonce = UUID.randomUUID().toString();
        HttpRequest request = HttpRequest.newBuilder(at(member, Enrolment.AUTHORITY_PATH.replace("{nonce}", nonce)))
                .build();
        try (HttpClient unchecked = Authorities.uncheckedClient()) {
            byte[] body = unchecked
                    .send(
                            request,
                            HttpResponse.BodyHandlers.limiting(
                                    HttpResponse.BodyHandlers.ofByteArray(), MAX_AUTHORITY_BYTES))
                    .body();
            Enrolment.Authority said = Json.MAPPER.readValue(body, Enrolment.Authority.class);
            if (AuthorityProof.isGenuine(said, nonce, trust)) {
                authorities.add(said.pem());
            }
        }
    }

    /** Its owner may have replaced it, or deleted it. */
    private void followTokenFile() throws IOException {
        JoinToken next = Files.isReadable(tokenFile) ? JoinToken.read(tokenFile).orElse(token) : token;
        if (!next.authority().equals(token.authority())) {
            authorities.add(next.authority());
        }
        token = next;
    }

    private static URI at(URI member, String path) {
        return URI.create(member.toString().replaceFirst("/+$", "") + path);
    }

    private static IOException failureOf(Map<URI, Future<Granted>> asked) {
        List<String> causes = new ArrayList<>();
        asked.forEach((member, answer) -> {
            Throwable cause = answer.state() == Future.State.FAILED
                    ? answer.exceptionNow()
                    : new IOException("it does not answer in time");
            if (cause instanceof RefusedException refusal) {
                throw refusal;
            }
            causes.add(member + ": " + describe(cause));
        });
        String all = String.join("; ", causes);
        return causes.stream().allMatch(cause -> cause.endsWith(OF_ANOTHER_CLUSTER))
                ? new SSLHandshakeException(all)
                : new IOException(all);
    }

    private static String describe(Throwable failure) {
        if (failure instanceof JsonProcessingException) {
            return "it does not answer as the API does";
        }
        String text = Objects.requireNonNullElse(failure.getMessage(), "cannot connect");
        return text.contains("PKIX") ? OF_ANOTHER_CLUSTER : text;
    }
}
