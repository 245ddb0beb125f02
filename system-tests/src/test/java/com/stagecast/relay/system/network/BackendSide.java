package com.stagecast.relay.system.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;

/** A receiver of webhooks. It prints a line once it listens, and then the path and the body of each post. */
final class BackendSide {
    static final int PORT = 8080;

    private BackendSide() {}

    public static void main(String[] args) throws IOException {
        HttpServer receiver = HttpServer.create(new InetSocketAddress(PORT), 0);
        receiver.createContext("/", exchange -> {
            try (exchange) {
                String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
                System.out.println(exchange.getRequestURI().getPath() + " " + body.replace('\n', ' '));
                exchange.sendResponseHeaders(204, -1);
            }
        });
        receiver.start();
        System.out.println("listening");
        System.in.transferTo(OutputStream.nullOutputStream());
        receiver.stop(0);
    }
}
