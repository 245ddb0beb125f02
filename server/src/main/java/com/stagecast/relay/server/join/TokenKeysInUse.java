package com.stagecast.relay.server.join;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.server.ClusterDir;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Asks the registry's members for the {@code jwks.json} that they go by. */
public final class TokenKeysInUse {
    private static final long PATIENCE_S = 3;

    private TokenKeysInUse() {}

    /** That of the first member to answer. */
    public static Optional<String> at(ClusterDir dir) {
        try (Authorities authorities = new Authorities(Files.readString(dir.authorityFile(), ISO_8859_1))) {
            return dir.apiUrls().stream()
                    .flatMap(member -> ask(authorities.client(), member).stream())
                    .findFirst();
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty(); // A folder that only mints tokens need not describe the cluster.
        }
    }

    private static Optional<String> ask(HttpClient client, URI member) {
        HttpRequest request = HttpRequest.newBuilder(member.resolve(Enrolment.TOKEN_KEYS_PATH))
                .build();
        try {
            byte[] body = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                    .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
                    .join()
                    .body();
            return Optional.of(Json.MAPPER.readValue(body, Enrolment.File.class).text());
        } catch (IOException | CompletionException _) {
            return Optional.empty();
        }
    }
}
