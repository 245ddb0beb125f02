package com.stagecast.relay.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.api.webhook.WebhookSignature;
import com.stagecast.relay.api.wire.Endpoint;
import com.stagecast.relay.api.wire.Endpoints;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.host.http.HttpServer;
import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@RealTime
class ApiTest {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private SoloRegistry registry;
    private ApiClient client;

    private record Reply(int status, JsonNode body) {}

    @BeforeEach
    void start() throws IOException {
        registry = new SoloRegistry();
        client = new ApiClient(List.of(registry.url()), registry::adminToken, null);
    }

    @AfterEach
    void stop() {
        client.close();
        http.shutdownNow();
        registry.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"finale é", "決勝", "100% a+b", "a/b?c#d", "%2F", "<b>\"&"})
    void meansTheSameRoomInPathsQueriesAndBodies(String name) {
        RoomInfo created = ok(new Write.CreateRoom(name));

        assertThat(created.name()).isEqualTo(name);
        assertThat(ok(new Read.GetRoom(name))).isEqualTo(created);
        assertThat(ok(new Read.ListEvents(name, 0, 10)).events()).hasSize(1);
    }

    @Test
    void tellsAReaderWhoseEventIdIsFromElsewhereToStartAfresh() {
        ok(new Write.CreateRoom("before"));
        Read.EventPage page = ok(new Read.ListEvents("", 99_999, 10));
        ok(new Write.CreateRoom("after"));

        assertThat(page.missed()).isTrue();
        assertThat(ok(new Read.ListEvents("", page.next(), 10)).events())
                .extracting(Event::room)
                .containsExactly("after");
    }

    @Test
    void takesBothSpellingsOfAnAccentAsOneName() {
        assertThat(ok(new Write.CreateRoom("cafe\u0301"))).isEqualTo(ok(new Read.GetRoom("caf\u00e9")));
    }

    @Test
    void appliesAWriteOnceUnderItsKey() throws Exception {
        Reply first = send("POST", "/v1/rooms", "{\"room\": \"final\"}", "Idempotency-Key", "k");
        ok(new Write.EndRoom("final"));

        assertThat(first.status()).isEqualTo(201);
        assertThat(send("POST", "/v1/rooms", "{\"room\": \"final\"}", "Idempotency-Key", "k"))
                .isEqualTo(first);
        assertThat(send("POST", "/v1/rooms", "{\"room\": \"other\"}", "Idempotency-Key", "k")
                        .status())
                .isEqualTo(422);
        assertThat(ok(new Read.ListRooms("", 10)).rooms()).isEmpty();
    }

    @Test
    void retainsMessagesOfTextAndOfBinaryUntilTheyAreCleared() throws Exception {
        ok(new Write.CreateRoom("final"));
        Reply sent =
                send("POST", "/v1/rooms/final/messages", "{\"topic\": \"score\", \"text\": \"2–1\", \"retain\": true}");
        ok(new Write.SendMessage("final", "logo", new byte[] {0, -1}).retained());
        ok(new Write.SendMessage("final", "caption", "Goal!"));

        assertThat(sent.status()).isEqualTo(201);
        assertThat(sent.body().path("number").asLong()).isEqualTo(1);
        assertThat(send("GET", "/v1/rooms/final/retained", "").body().path("messages"))
                .map(each -> each.path("topic").asText() + each.path("text") + each.path("binary"))
                .containsExactly("score\"2–1\"\"\"", "logo\"\"\"AP8=\"");
        ok(new Write.SendMessage("final", "score", "").retained());
        assertThat(ok(new Read.ListRetained("final")).messages())
                .extracting(Read.RetainedMessage::topic)
                .containsExactly("logo");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"text": "x"}                                       | topic
            {"topic": ""}                                       | 1 to 64 bytes
            {"topic": "stagecast.listeners"}                    | the relay's own
            {"topic": "t", "text": "x", "binary": "AA=="}       | not both
            {"topic": "t", "binary": "no base64!"}              | base64
            {"topic": "t", "text": "\\ud800"}                    | broken Unicode
            {"topic": "t", "capture_at_ms": 1799442000}         | Unix time in milliseconds
            {"topic": "t", "capture_at_ms": 9000000000000000000} | Unix time in milliseconds
            """)
    void saysWhatIsWrongWithAMessage(String body, String cause) throws Exception {
        ok(new Write.CreateRoom("final"));

        Reply reply = send("POST", "/v1/rooms/final/messages", body);

        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.body().path("message").asText()).contains(cause);
    }

    @Test
    void answersAFloodOfMessagesWith429AndATimeToRetry() throws Exception {
        ok(new Write.CreateRoom("final"));
        HttpRequest request = HttpRequest.newBuilder(registry.url().resolve("/v1/rooms/final/messages"))
                .header("Authorization", "Bearer " + registry.adminToken())
                .POST(HttpRequest.BodyPublishers.ofString("{\"topic\": \"t\", \"text\": \"" + "x".repeat(1024) + "\"}"))
                .build();

        HttpResponse<String> response;
        do {
            response = http.send(request, HttpResponse.BodyHandlers.ofString());
        } while (response.statusCode() == 201);

        assertThat(response.statusCode()).isEqualTo(429);
        assertThat(response.headers().firstValue("Retry-After")).hasValue("1");
        assertThat(response.body()).contains("rate_limited", "2000 bytes a second");
    }

    @Test
    void passesTheFloorOnlyFromTheExpectedGrant() {
        ok(new Write.CreateRoom("final"));
        long grant = ok(new Write.GrantFloor("final", "ann", 0)).floor().grant();

        assertThat(problem(new Write.GrantFloor("final", "bob", 0))).isEqualTo(Problem.GRANT_CHANGED);
        assertThat(problem(new Write.RevokeFloor("final", 0))).isEqualTo(Problem.GRANT_CHANGED);
        assertThat(ok(new Write.RevokeFloor("final", grant)).floor().speaker()).isEmpty();
    }

    @Test
    void pagesThroughRooms() {
        List.of("c", "a", "b").forEach(name -> ok(new Write.CreateRoom(name)));

        Read.RoomPage first = ok(new Read.ListRooms("", 2));
        Read.RoomPage last = ok(new Read.ListRooms(first.next(), 2));

        assertThat(first.rooms()).extracting(RoomInfo::name).containsExactly("a", "b");
        assertThat(last.rooms()).extracting(RoomInfo::name).containsExactly("c");
        assertThat(last.next()).isEmpty();
    }

    @Test
    void anAdminCannotListAServerUnderAJoinedNameAndSoHaveItEnrolled() {
        String name = Joined.nameOf(new byte[32]);

        assertThat(problem(new Write.PutNode(registry.node(name, Role.VOICE, "west", Lane.A))))
                .isEqualTo(Problem.FORBIDDEN);
        assertThat(ok(new Read.GetCluster()).nodes())
                .noneMatch(node -> node.name().equals(name));
    }

    @Test
    void removesANodeOfTheRegistryOnlyIfThreeRemain() {
        for (String name : List.of("second", "third", "fourth")) {
            ok(new Write.PutNode(registry.node(name, Role.REGISTRY, "", Lane.A)));
        }

        ok(new Write.RemoveNode("second"));
        assertThat(problem(new Write.RemoveNode("third"))).isEqualTo(Problem.CONFLICT);
    }

    @Test
    void removesNothingOfACellThatTheRegistryCannotSpare() {
        ok(new Write.PutNode(registry.node("second", Role.REGISTRY, "", Lane.A)));
        for (String name : List.of("west-1", "west-2")) {
            Address address = Address.ipv4(0x7f000001, 1);
            List<Role> roles = List.of(Role.REGISTRY, Role.DIRECTORY);
            ok(new Write.PutNode(new Node(name, roles, "west", Lane.A, false, "home", name, address, 0, 0)));
        }
        long version = ok(new Read.GetCluster()).version();

        assertThat(problem(new Write.RemoveCell("west"))).isEqualTo(Problem.CONFLICT);
        assertThat(ok(new Read.GetCluster()).version()).isEqualTo(version);
    }

    @Test
    void keepsThePathOfABaseUrl() throws IOException {
        Response refusal = Response.of(409, Json.MEDIA_TYPE, Json.write(new ErrorBody(Problem.CONFLICT, "found")));
        try (HttpServer proxy = serve("/relay/v1/rooms", _ -> refusal.now())) {
            for (String path : List.of("/relay", "/relay/")) {
                client.close();
                client = new ApiClient(List.of(urlOf(proxy).resolve(path)), registry::adminToken, null);

                assertThat(problem(new Write.CreateRoom("final"))).isEqualTo(Problem.CONFLICT);
            }
        }
    }

    @Test
    void leavesAWriteOpenThatOneMemberHoldsThoughAnotherRefusesItsToken() throws Exception {
        CompletableFuture<Response> held = new CompletableFuture<>();
        AtomicInteger refusals = new AtomicInteger();
        Response made = Response.of(201, Json.MEDIA_TYPE, Json.write(ok(new Write.CreateRoom("final"))));
        try (HttpServer slow = serve("/v1/rooms", _ -> {
                    if (refusals.get() > 0) {
                        held.complete(made);
                    }
                    return held;
                });
                HttpServer strict = serve("/v1/rooms", _ -> {
                    refusals.incrementAndGet();
                    ErrorBody body = new ErrorBody(Problem.UNAUTHENTICATED, "the token has expired");
                    return Response.of(401, Json.MEDIA_TYPE, Json.write(body)).now();
                })) {
            client.close();
            client = new ApiClient(List.of(urlOf(slow), urlOf(strict)), registry::adminToken, null);

            assertThat(client.call(new Write.CreateRoom("final"))).isInstanceOf(Answer.Ok.class);
        }
    }

    @Test
    void drainsTheLastCellOrServerOnlyByForce() {
        for (Write.Target target : Write.Target.values()) {
            String name = target == Write.Target.CELL ? "east" : "voice";
            assertThat(problem(new Write.Drain(target, name, 1000))).isEqualTo(Problem.CONFLICT);

            ok(new Write.Drain(target, name, 1000, true));
            ok(new Write.Drain(target, name, 2000)); // Only its deadline changes.
            ok(new Write.CancelDrain(target, name));
        }
    }

    @Test
    void aRoomIsStandardUnlessItIsCreatedAsMain() {
        assertThat(ok(new Write.CreateRoom("a")).tier()).isEqualTo(Tier.STANDARD);
        assertThat(ok(new Write.CreateRoom("b", Tier.MAIN)).tier()).isEqualTo(Tier.MAIN);
    }

    @Test
    void takesARegionInAnyScriptUpToItsSizeInBytes() {
        ok(new Write.CreateRoom("a", List.of(), RoomInfo.Handoff.BARRIER, "Zürich"));

        for (String region : List.of("ü".repeat(33), "a\nb")) {
            assertThat(problem(new Write.CreateRoom("b", List.of(), RoomInfo.Handoff.BARRIER, region)))
                    .isEqualTo(Problem.INVALID);
        }
    }

    @Test
    void addsDrainsAndRemovesCellsAndNodes() {
        ok(new Write.PutNode(registry.node("west-1", Role.VOICE, "west", Lane.B)));
        ok(new Write.PutCell("west", 7));
        ok(new Write.Drain(Write.Target.CELL, "west", 1000, true));
        ok(new Write.Drain(Write.Target.NODE, "west-1", 1000));
        ok(new Write.CancelDrain(Write.Target.NODE, "west-1"));
        ClusterInfo cluster = ok(new Read.GetCluster());

        assertThat(cluster.cells().getLast().weight()).isEqualTo(7);
        assertThat(cluster.cells().getLast().drainByMs()).isPositive();
        assertThat(cluster.nodes().getLast().drainByMs()).isZero();
        assertThat(cluster.nodes().getLast().health()).isEqualTo(ClusterInfo.Health.UNKNOWN);

        ok(new Write.RemoveCell("west"));
        assertThat(problem(new Write.RemoveNode("west-1"))).isEqualTo(Problem.NOT_FOUND);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POST   | /v1/rooms                | {"room": "x"                        | 400 | not JSON
            POST   | /v1/rooms                | ["x"]                               | 400 | not a JSON object
            POST   | /v1/rooms                | {}                                  | 400 | "room" is missing
            POST   | /v1/rooms                | {"room": "x", "colour": 1}          | 400 | unknown field "colour"
            POST   | /v1/rooms                | {"room": "x", "room": "y"}          | 400 | Duplicate
            POST   | /v1/rooms                | {"room": 7}                         | 400 | "room" must be a string
            POST   | /v1/rooms                | {"room": null}                      | 400 | "room" must be a string
            POST   | /v1/rooms                | {"room": " x"}                      | 400 | space
            POST   | /v1/rooms                | {"room": "x", "handoff": "slow"}    | 400 | one of [barrier, fast]
            POST   | /v1/rooms                | {"room": "x", "cells": [null]}      | 400 | "cells" must be a list
            POST   | /v1/rooms                | {"room": "x", "cells": ["mars"]}    | 400 | no cell "mars"
            POST   | /v1/rooms?room=x         | {"room": "x"}                       | 400 | no query
            GET    | /v1/rooms?limit=1001     | ``                                  | 400 | from 1 to 1000
            GET    | /v1/rooms?limit=ten      | ``                                  | 400 | whole number
            GET    | /v1/rooms?limit=1&limit=2| ``                                  | 400 | more than once
            GET    | /v1/rooms/x              | ``                                  | 404 | no room "x"
            GET    | /v1/rooms/%FF            | ``                                  | 400 | UTF-8
            DELETE | /v1/rooms/x/floor        | {"expected_grant": 3}               | 400 | no body
            PUT    | /v1/cells/east           | {"weight": -1}                      | 400 | weight
            PUT    | /v1/cells/east           | {"weight": 1.5}                     | 400 | whole number
            PUT    | /v1/cells/east/drain     | {"within_ms": null}                 | 400 | whole number
            PUT    | /v1/nodes/n              | {"roles": [], "machine": "", "address": "x"} | 400 | IP address
            DELETE | /v1/nodes/registry       | ``                                  | 409 | member of the registry
            PUT    | /v1/webhooks/w           | {"url": "not a URL"}                | 400 | URL
            PATCH  | /v1/rooms                | ``                                  | 405 | POST, GET
            GET    | /v2/rooms                | ``                                  | 404 | no such path
            """)
    void namesTheCauseOfABadRequestAndChangesNothing(
            String method, String target, String body, int status, String cause) throws Exception {
        long version = ok(new Read.GetCluster()).version();

        Reply reply = send(method, target, body);

        assertThat(reply.body().path("message").asText()).contains(cause);
        assertThat(reply.status()).isEqualTo(status);
        assertThat(ok(new Read.GetCluster()).version()).isEqualTo(version);
    }

    @Test
    void refusesEveryEndpointWithoutAnAdminsLiveToken() throws Exception {
        String foreign = new Minter(SigningKey.generate(new Random(9)))
                .mint(new Claims("tester", "", Claims.Access.ADMIN, 0, System.currentTimeMillis() + 60_000));
        for (Endpoint endpoint : Endpoints.ALL) {
            assertThat(statusWith("", endpoint)).isEqualTo(401);
            assertThat(statusWith("not.a.token", endpoint)).isEqualTo(401);
            assertThat(statusWith(foreign, endpoint)).isEqualTo(401);
            assertThat(statusWith(registry.token(Claims.Access.ADMIN, "", -2 * Claims.LEEWAY_MS), endpoint))
                    .isEqualTo(401);
            assertThat(statusWith(registry.token(Claims.Access.SPEAKER, "x", 60_000), endpoint))
                    .isEqualTo(403);
            assertThat(statusWith(registry.token(Claims.Access.LISTENER, "x", 60_000), endpoint))
                    .isEqualTo(403);
        }
    }

    @Test
    void keepsARoomsAdminToThatRoom() throws IOException {
        client.close();
        client =
                new ApiClient(List.of(registry.url()), () -> registry.token(Claims.Access.ADMIN, "mine", 60_000), null);

        ok(new Write.CreateRoom("mine"));
        assertThat(ok(new Read.ListEvents("mine", 0, 10)).events()).hasSize(1);
        assertThat(List.<Request<?>>of(
                        new Write.CreateRoom("yours"),
                        new Read.ListRooms("", 10),
                        new Read.ListEvents("", 0, 10),
                        new Read.ListWebhooks(),
                        new Write.RemoveCell("mine")))
                .allMatch(request -> problem(request) == Problem.FORBIDDEN);
    }

    @Test
    void refusesEveryEndpointToAnotherRoomsAdmin() throws Exception {
        Map<String, Object> required = Map.of(
                "room",
                "x",
                "cells",
                List.of(),
                "speaker",
                "x",
                "url",
                "http://127.0.0.1/",
                "within_ms",
                1,
                "roles",
                List.of("broker"),
                "machine",
                "x",
                "address",
                "127.0.0.1:7000");
        String authorization = "Bearer " + registry.token(Claims.Access.ADMIN, "mine", 60_000);
        for (Endpoint endpoint : Endpoints.ALL) {
            Map<String, Object> fields = new HashMap<>(required);
            fields.put("voices", List.of(Map.of("participant", "x")));
            fields.put("level", 1);
            fields.put("topic", "x");
            fields.keySet().retainAll(endpoint.fields().keySet());
            // A cell, a node or a webhook that shares the room's name is no more the token's than any other.
            String target = endpoint.path()
                    .replace("{name}", "mine")
                    .replace("{thumbprint}", "x".repeat(43))
                    .replaceAll("\\{\\w+}", "x");
            String body = endpoint.hasBody() ? Json.MAPPER.writeValueAsString(fields) : "";

            assertThat(send(endpoint.method(), target, body, "Authorization", authorization)
                            .status())
                    .as("%s %s", endpoint.method(), target)
                    .isEqualTo(403);
        }
    }

    @Test
    void refusesAnyPresenceCursorThatNoPageGave() {
        ok(new Write.CreateRoom("final"));
        Random random = new Random(1);
        List<String> pieces = List.of("west", ".", ".7", "~", "-1", "9".repeat(19), "é");
        for (int round = 0; round < 100; round++) {
            String cursor = random.ints(2 + random.nextInt(4), 0, pieces.size())
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining());
            assertThat(problem(new Read.ListPresence("final", cursor + "x"))).isEqualTo(Problem.INVALID);
        }
    }

    @Test
    void passesOverMembersThatHangOrAreNotTheApi() throws IOException {
        try (HttpServer hangs = serve("/v1/rooms", _ -> new CompletableFuture<>());
                HttpServer babbles = serve(
                        "/v1/rooms", _ -> Response.text(502, "bad gateway").now())) {
            client.close();
            client = new ApiClient(List.of(urlOf(hangs), urlOf(babbles), registry.url()), registry::adminToken, null);

            assertThat(ok(new Write.CreateRoom("final")).name()).isEqualTo("final");
        }
    }

    @Test
    void sendsNoCopyOfALongCallWhileItsMemberFinishesOthers() throws Exception {
        Response made = Response.of(201, Json.MEDIA_TYPE, Json.write(ok(new Write.CreateRoom("final"))));
        CompletableFuture<Response> held = new CompletableFuture<>();
        CountDownLatch isHeld = new CountDownLatch(1);
        AtomicInteger copies = new AtomicInteger();
        try (HttpServer far = serve("/v1/rooms", request -> {
                    if (request.header(Endpoints.REQUEST_ID_HEADER).equals("long")) {
                        isHeld.countDown();
                        return held;
                    }
                    return made.now();
                });
                HttpServer other = serve("/v1/rooms", request -> {
                    copies.addAndGet(request.header(Endpoints.REQUEST_ID_HEADER).equals("long") ? 1 : 0);
                    return new CompletableFuture<>();
                })) {
            client.close();
            client = new ApiClient(List.of(urlOf(far), urlOf(other)), registry::adminToken, null);
            ok(new Write.CreateRoom("final"));

            CompletableFuture<Answer<RoomInfo>> answer = new CompletableFuture<>();
            long untilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(1100);
            client.call("long", new Write.CreateRoom("final"), answer::complete);
            isHeld.await();
            while (System.nanoTime() < untilNs) {
                ok(new Write.CreateRoom("final"));
            }
            held.complete(made);

            assertThat(answer.get()).isInstanceOf(Answer.Ok.class);
            assertThat(copies).hasValue(0);
        }
    }

    @Test
    void postsEventsInOrderUntilTheyAreTakenWhileAnotherWebhookHangs() throws Exception {
        BlockingQueue<com.stagecast.relay.host.http.Request> posts = new LinkedBlockingQueue<>();
        AtomicInteger failuresLeft = new AtomicInteger(1);
        try (HttpServer hangs = serve("/hook", _ -> new CompletableFuture<>());
                HttpServer backend = serve("/hook", post -> {
                    posts.add(post);
                    return Response.empty(failuresLeft.getAndDecrement() > 0 ? 500 : 204)
                            .now();
                })) {
            ok(new Write.PutWebhook("hangs", urlOf(hangs) + "/hook"));
            ok(new Write.PutWebhook("backend", urlOf(backend) + "/hook"));
            ok(new Write.CreateRoom("final"));
            List<Event> refused = eventsOf(posts.take());
            List<Event> taken = eventsOf(posts.take());
            ok(new Write.GrantFloor("final", "ann"));
            var next = posts.take();

            assertThat(taken).isEqualTo(refused).extracting(Event::type).containsExactly(Event.Type.ROOM_CREATED);
            assertThat(eventsOf(next)).extracting(Event::participant).containsExactly("ann");
            assertThat(next.header("webhook-signature"))
                    .isEqualTo(WebhookSignature.of(
                            ok(new Read.ListWebhooks()).webhooks().getFirst().secret(),
                            next.header("webhook-id"),
                            Long.parseLong(next.header("webhook-timestamp")),
                            next.body()));
        }
    }

    private static List<Event> eventsOf(com.stagecast.relay.host.http.Request post) throws IOException {
        return Json.MAPPER.readValue(post.body(), Read.EventPage.class).events();
    }

    private static HttpServer serve(String path, Routes.Handler handler) throws IOException {
        return HttpServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                new Routes().add("POST", path, handler),
                new Counters());
    }

    private static URI urlOf(HttpServer server) {
        return SoloRegistry.urlOf(server.address().getPort());
    }

    private <A> A ok(Request<A> request) {
        Answer<A> answer = client.call(request);
        assertThat(answer).isInstanceOf(Answer.Ok.class);
        return ((Answer.Ok<A>) answer).value();
    }

    private Problem problem(Request<?> request) {
        return ((Answer.Failed<?>) client.call(request)).problem();
    }

    private int statusWith(String token, Endpoint endpoint) throws Exception {
        String authorization = token.isEmpty() ? "" : "Bearer " + token;
        return send(endpoint.method(), endpoint.path().replaceAll("\\{\\w+}", "x"), "", "Authorization", authorization)
                .status();
    }

    private Reply send(String method, String target, String body, String... header) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(registry.url().resolve(target))
                .header("Authorization", "Bearer " + registry.adminToken())
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (header.length > 0) {
            request.setHeader(header[0], header[1]);
        }
        HttpResponse<byte[]> response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        return new Reply(response.statusCode(), Json.MAPPER.readTree(response.body()));
    }
}
