package com.stagecast.relay.recorder.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.RealTime;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.utils.Md5Utils;

@RealTime
class S3StoreTest {
    @TempDir
    Path folder;

    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void anObjectThatBreaksOffOnTheWayIsAFailureAndNotAShorterObject() throws IOException {
        Store store = storeThat(exchange -> {
            exchange.sendResponseHeaders(200, 1000);
            exchange.getResponseBody().write(new byte[500]);
            exchange.getResponseBody().flush();
            exchange.close();
        });

        assertThatThrownBy(() -> store.get("piece")).isInstanceOf(IOException.class);
    }

    @Test
    void eachUploadBearsTheDigestThatObjectLockDemands() throws IOException {
        List<String> digests = new CopyOnWriteArrayList<>();
        Store store = storeThat(exchange -> {
            if (exchange.getRequestMethod().equals("PUT")) {
                digests.add(String.valueOf(exchange.getRequestHeaders().getFirst("Content-MD5")));
            }
            answer(exchange, "<Result><UploadId>1</UploadId></Result>");
        });

        store.put("piece", out -> out.write(new byte[3]));
        store.put("file", out -> out.write(new byte[(5 << 20) + 1]));

        assertThat(digests)
                .isEqualTo(Stream.of(3, 5 << 20, 1)
                        .map(bytes -> Md5Utils.md5AsBase64(new byte[bytes]))
                        .toList());
    }

    /** The first upload's end never reaches the store, as when its recorder is killed. */
    @Test
    @KnownIssue("unfinished uploads")
    void anUploadThatBreaksOffLeavesNoPartsOnceTheFileIsMade() throws IOException {
        AtomicBoolean isKilled = new AtomicBoolean();
        AtomicInteger unfinished = new AtomicInteger();
        Store store = storeThat(exchange -> {
            String query = String.valueOf(exchange.getRequestURI().getQuery());
            if (exchange.getRequestMethod().matches("POST|DELETE") && !isKilled.get()) {
                unfinished.addAndGet(query.contains("uploadId") ? -1 : 1);
            }
            answer(exchange, "<Result><UploadId>1</UploadId></Result>");
        });
        assertThatThrownBy(() -> store.put("file", out -> {
                    out.write(new byte[6 << 20]);
                    isKilled.set(true);
                    throw new IOException("killed");
                }))
                .hasMessage("killed");
        isKilled.set(false);

        store.put("file", out -> out.write(new byte[6 << 20]));

        assertThat(unfinished).as("unfinished uploads").hasValue(0);
    }

    @Test
    void aRefusalOfALargeUploadKeepsItsReason() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            var _ = CompletableFuture.runAsync(() -> {
                while (!server.isClosed()) {
                    refuseAsEarlyAsAllowed(server);
                }
            });
            Store store = storeAt(server.getLocalPort());

            assertThatThrownBy(() -> store.put("file", out -> out.write(new byte[2 << 20])))
                    .hasMessageContaining("token has expired");
        }
    }

    private static void refuseAsEarlyAsAllowed(ServerSocket server) {
        try (Socket client = server.accept()) {
            BufferedReader in = new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
            String head = in.lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining(" "));
            if (!head.contains("100-continue")) {
                var _ = in.skip(Long.parseLong(head.replaceFirst("(?i).* content-length: (\\d+).*", "$1")));
            }
            String body = "<Error><Code>ExpiredToken</Code><Message>The token has expired</Message></Error>";
            String answer = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: " + body.length()
                    + "\r\n\r\n" + body;
            client.getOutputStream().write(answer.getBytes(ISO_8859_1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void credentialsOfTwoProfilesAreRefusedAndNotMixed() throws IOException {
        Store store = storeThat(exchange -> answer(exchange, "x"));
        Files.writeString(
                folder.resolve("keys"),
                "[default]\naws_access_key_id=k\naws_secret_access_key=s\n[other]\naws_access_key_id=o\n");

        assertThatThrownBy(() -> store.get("piece")).hasMessageContaining("one profile only");
    }

    @ParameterizedTest
    @ValueSource(strings = {"aws.useDualstackEndpoint", "aws.useFipsEndpoint"})
    void settingsThatAreMeantForOtherClientsAreIgnored(String setting) throws IOException {
        System.setProperty(setting, "true");
        try {
            assertThat(storeThat(exchange -> answer(exchange, "x")).get("piece"))
                    .containsExactly('x');
        } finally {
            System.clearProperty(setting);
        }
    }

    private static void answer(HttpExchange exchange, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.sendResponseHeaders(200, body.length());
            exchange.getResponseBody().write(body.getBytes(ISO_8859_1));
        }
    }

    private Store storeThat(HttpHandler answers) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", answers);
        server.start();
        servers.add(server);
        return storeAt(server.getAddress().getPort());
    }

    private Store storeAt(int port) throws IOException {
        return new S3Store(
                new S3Store.Bucket(URI.create("http://127.0.0.1:" + port), "us-east-1", "shows", ""),
                Files.writeString(folder.resolve("keys"), "aws_access_key_id=k\naws_secret_access_key=s\n"));
    }
}
