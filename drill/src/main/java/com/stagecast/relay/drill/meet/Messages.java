package com.stagecast.relay.drill.meet;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** One JSON message each way on a TCP connection. */
final class Messages {
    static final ObjectMapper JSON = new ObjectMapper();
    private static final int MOST_BYTES = 16 << 20;
    private static final int TIMEOUT_MS = 10_000;

    private Messages() {}

    static Notice exchange(InetSocketAddress meeting, CheckIn checkIn) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(meeting, TIMEOUT_MS / 4);
            write(socket, checkIn);
            return read(socket, Notice.class);
        }
    }

    static void write(Socket socket, Object message) throws IOException {
        socket.getOutputStream().write(JSON.writeValueAsBytes(message));
        socket.shutdownOutput();
    }

    static <T> T read(Socket socket, Class<T> type) throws IOException {
        socket.setSoTimeout(TIMEOUT_MS);
        return JSON.readValue(socket.getInputStream().readNBytes(MOST_BYTES), type);
    }
}
