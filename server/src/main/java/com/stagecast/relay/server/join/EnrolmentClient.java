package com.stagecast.relay.server.join;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.server.keys.SafeFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;

/** The server's end of an {@link Enrolment}. It stays with the member of the registry that last answered. One thread uses it. */
final class EnrolmentClient implements AutoCloseable {
    /** A little longer than the registry takes to answer at worst. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private static final Duration CONNECT_WITHIN = Duration.ofSeconds(3);

    private final SequencedSet<URI> members;
    private final Path tokenFile;
    private final HttpClient http;
    private JoinToken token;

    /** Writes the token's authority to {@code authorityFile}, and trusts no other. */
    EnrolmentClient(List<URI> members, Path tokenFile, Path authorityFile) throws IOException {
        this.members = new LinkedHashSet<>(members);
        this.tokenFile = tokenFile;
        token = readToken()
                .orElseThrow(() -> new IllegalArgumentException(
                        tokenFile + " holds no join token. Mint one with `stagecast keys join-token`"));
        SafeFiles.writePublic(authorityFile, token.authority());
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_WITHIN)
                .sslContext(ApiClient.trusting(authorityFile))
                .build();
    }

    void alsoAsk(List<URI> more) {
        members.addAll(more);
    }

    /** Asks each member once at most. Throws {@link RefusedException} for a final no, and {@link IOException} if none could say. */
    Enrolment.Grant send(Enrolment enrolment) throws IOException, InterruptedException {
        if (Files.isReadable(tokenFile)) { // Its owner may have replaced it, or deleted it.
            token = readToken().orElse(token);
        }
        List<String> failures = new ArrayList<>();
        for (URI member : List.copyOf(members)) {
            members.addLast(member);
            try {
                Enrolment.Grant grant = ask(member, enrolment);
                members.addFirst(member);
                return grant;
            } catch (IOException e) {
                failures.add(member + ": " + describe(e));
            }
        }
        throw new IOException(String.join("; ", failures));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private Enrolment.Grant ask(URI member, Enrolment enrolment) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(member.toString().replaceFirst("/+$", "") + Enrolment.PATH))
                .timeout(PATIENCE)
                .header("Authorization", "Bearer " + token.text())
                .header("Content-Type", Json.MEDIA_TYPE)
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(enrolment)))
                .build();
        HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() == 200) {
            return Json.MAPPER.readValue(response.body(), Enrolment.Grant.class);
        }
        ErrorBody error = Json.MAPPER.readValue(response.body(), ErrorBody.class);
        if (error.retryable()) {
            throw new IOException(error.message());
        }
        throw new RefusedException(error.error(), error.message());
    }

    private Optional<JoinToken> readToken() throws IOException {
        return Files.isDirectory(tokenFile)
                ? Optional.empty()
                : JoinToken.parse(Files.readString(tokenFile, ISO_8859_1).strip());
    }

    private static String describe(IOException failure) {
        if (failure instanceof JsonProcessingException) {
            return "it does not answer as the API does";
        }
        String text = Objects.requireNonNullElse(failure.getMessage(), "cannot connect");
        return text.contains("PKIX") ? "its certificate is not from the cluster that minted the join token" : text;
    }
}
