package com.stagecast.relay.recorder.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.testing.RealTime;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class S3StoreTest {
    @TempDir
    Path folder;

    @Test
    void anObjectThatBreaksOffOnTheWayIsAFailureAndNotAShorterObject() throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
                    exchange.sendResponseHeaders(200, 1000);
                    exchange.getResponseBody().write(new byte[500]);
                    exchange.getResponseBody().flush();
                    exchange.close();
                });
        server.start();
        try {
            URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            Store store = new S3Store(
                    new S3Store.Bucket(endpoint, "us-east-1", "shows", ""),
                    Files.writeString(folder.resolve("keys"), "aws_access_key_id=k\naws_secret_access_key=s\n"));

            assertThatThrownBy(() -> store.get("piece")).isInstanceOf(IOException.class);
        } finally {
            server.stop(0);
        }
    }
}
