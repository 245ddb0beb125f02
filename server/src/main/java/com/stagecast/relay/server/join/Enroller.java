package com.stagecast.relay.server.join;

import com.stagecast.relay.api.ApiRoutes;
import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.fleet.Joiners;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.EdgeSettings;
import com.stagecast.relay.server.keys.KeyHistory;
import com.stagecast.relay.server.keys.NodeKeys;
import com.stagecast.relay.server.keys.Secrets;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/** The registry's end of an {@link Enrolment}. Files and signatures are kept off both the HTTP threads and the registry's. */
public final class Enroller {
    static final int SECRET_BYTES = 32;

    /** It goes into the catalog, whose entries must each fit a datagram. */
    private static final int MAX_URL_LENGTH = 300;

    private static final int MAX_SEATS = 1_000_000;

    private final Env env;
    private final Joiners joiners;
    private final Secrets secrets;
    private final Keyring own;
    private final PublicFiles files;

    public Enroller(Env registry, Joiners joiners, Secrets secrets, Keyring own, PublicFiles files) {
        this.env = registry;
        this.joiners = joiners;
        this.secrets = secrets;
        this.own = own;
        this.files = files;
    }

    public void addTo(Routes routes) {
        routes.add("POST", Enrolment.PATH, request -> aside(request, this::answer))
                .add("GET", Enrolment.AUTHORITY_PATH, request -> aside(request, this::vouchForAuthority))
                .add(
                        "GET",
                        Enrolment.TOKEN_KEYS_PATH,
                        _ -> ApiRoutes.respond(200, new Answer.Ok<>(files.jwks().get()))
                                .now());
    }

    private static CompletionStage<Response> aside(
            Request request, Function<Request, CompletionStage<Answer<?>>> work) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(work)
                .thenApply(answer -> ApiRoutes.respond(200, answer));
    }

    private CompletionStage<Answer<?>> vouchForAuthority(Request request) {
        String nonce = request.params().getOrDefault("nonce", "");
        return CompletableFuture.completedFuture(new Answer.Ok<>(
                AuthorityProof.sign(own.identity(), nonce, files.authority().text())));
    }

    private CompletionStage<Answer<?>> answer(Request request) {
        try {
            Enrolment enrolment = parse(request.body());
            Node asked = nodeOf(enrolment);
            KeyHistory keys = keys();
            if (keys.revocations().contains(asked.name())) {
                throw new RefusedException(Problem.FORBIDDEN, asked.name() + " has been revoked");
            }
            Optional<JoinToken> token = Optional.ofNullable(request.bearer()).flatMap(JoinToken::parse);
            RefusedException tokenFault = token.isPresent()
                    ? token.get().faultFor(asked, keys, System.currentTimeMillis())
                    : JoinToken.refusal(Problem.UNAUTHENTICATED, "is missing or damaged");
            CompletableFuture<Answer<Node>> listed = new CompletableFuture<>();
            env.post(() -> joiners.enrol(asked, enrolment.levels(), enrolment.phase(), tokenFault, listed::complete));
            return listed.thenApplyAsync(answer ->
                    answer instanceof Answer.Ok<Node>(Node server) ? new Answer.Ok<>(grant(server, keys)) : answer);
        } catch (RefusedException e) {
            return CompletableFuture.completedFuture(e.toAnswer());
        }
    }

    private Enrolment.Grant grant(Node server, KeyHistory keys) {
        return new Enrolment.Grant(
                server.name(),
                server.region(),
                server.machine(),
                server.drainByMs() == Joined.STARTING,
                NodeKeys.encode(keys.keysOf(server)),
                files.clusterToml().get(),
                files.jwks().get(),
                files.authority(),
                Levels.OWN);
    }

    private KeyHistory keys() {
        try {
            KeyHistory history = secrets.history();
            if (history.serial() < own.current().serial()) {
                throw new RefusedException(
                        Problem.UNAVAILABLE,
                        "this member of the registry would enrol servers under old keys. Run `stagecast keys issue`, and copy its host its files");
            }
            return history;
        } catch (IOException | IllegalArgumentException e) {
            throw new RefusedException(
                    Problem.UNAVAILABLE,
                    "this member of the registry has no key to enrol servers with. Run `stagecast keys join-token`, and copy its host its files");
        }
    }

    private static Enrolment parse(byte[] body) {
        try {
            return Optional.ofNullable(Json.MAPPER.readValue(body, Enrolment.class))
                    .orElseThrow(IOException::new);
        } catch (IOException e) {
            throw new RefusedException(
                    Problem.INVALID,
                    "the body is not an enrolment with all of its fields. A server of release 0.5.0 or before is too old for this cluster");
        }
    }

    private static Node nodeOf(Enrolment asked) {
        if (!asked.secret().matches("[A-Za-z0-9+/]{43}=")) {
            throw new RefusedException(Problem.INVALID, "the secret must be " + SECRET_BYTES + " bytes in base64");
        } else if (asked.edgeUrl().length() > MAX_URL_LENGTH
                || !(asked.edgeUrl().isEmpty() || EdgeSettings.isUrl(asked.edgeUrl()))) {
            throw new RefusedException(
                    Problem.INVALID,
                    "the server's URL must be an HTTP or HTTPS one of at most " + MAX_URL_LENGTH + " characters");
        } else if (asked.seats() > MAX_SEATS || asked.address().isWildcard()) {
            throw new RefusedException(
                    Problem.INVALID,
                    "a server has at most " + MAX_SEATS + " seats, and an address that is no wildcard");
        }
        String name = Joined.nameOf(Base64.getDecoder().decode(asked.secret()));
        return new Node(
                name,
                List.of(Role.VOICE),
                asked.cell(),
                Lane.A,
                false,
                "",
                asked.machine(),
                asked.address(),
                asked.seats(),
                0,
                asked.otherAddresses(),
                asked.edgeUrl(),
                asked.privateAddress());
    }
}
