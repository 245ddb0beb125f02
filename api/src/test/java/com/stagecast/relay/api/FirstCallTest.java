package com.stagecast.relay.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.host.http.HttpServer;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.testing.RealTime;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A member reads through the log before it serves its first call. */
@Timeout(30)
@RealTime
class FirstCallTest {
    @Test
    void theReadAndTheCallShareOneDeadline() throws Exception {
        Operations answersOnlyReads = new Operations() {
            @Override
            @SuppressWarnings("unchecked")
            public <A> void call(String requestId, Request<A> request, Consumer<Answer<A>> done) {
                if (request instanceof Read<?>) {
                    done.accept(new Answer.Ok<>((A) new Read.RoomPage(List.of(), "")));
                }
            }
        };
        Claims admin = new Claims("ann", "", Claims.Access.ADMIN, 0, 1000);
        Routes routes = new ApiRoutes(_ -> answersOnlyReads, (_, _) -> admin, () -> 0, Runnable::run).routes();

        try (HttpClient http = HttpClient.newHttpClient();
                HttpServer server = HttpServer.start(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, routes, new Counters())) {
            HttpRequest revoke = HttpRequest.newBuilder(
                            URI.create("http://127.0.0.1:" + server.address().getPort() + "/v1/rooms/final/floor"))
                    .header("Authorization", "Bearer any")
                    .DELETE()
                    .build();

            assertThat(http.sendAsync(revoke, HttpResponse.BodyHandlers.ofString())
                            .thenApply(HttpResponse::body)
                            .completeOnTimeout("none", 15, TimeUnit.SECONDS)
                            .join())
                    .as("the answer to a first call")
                    .contains("unavailable");
        }
    }
}
