package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * As much of a blocking WebSocket client (RFC 6455) as a tunnel needs: short messages. Android has no
 * client of its own, and a library would be the SDK's largest dependency.
 */
final class WebSocket {
    static final int BINARY = 2;

    private static final int CONTINUATION = 0;
    private static final int PING = 9;
    private static final int PONG = 10;
    private static final int FINAL = 0x80;
    private static final String ACCEPT_SALT = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
    private static final int MASKED = 0x80;
    private static final int TWO_BYTE_LENGTH = 126;
    private static final int MAX_HEADER_BYTES = 8192;

    private final SecureRandom random = new SecureRandom();
    private final DataInputStream in;
    private final OutputStream out;

    /** Its kind is the opcode of its first frame. */
    record Message(int kind, byte[] bytes) {}

    /** Opens an http or https URL on a connected socket. Closing that, from any thread, ends every call. */
    WebSocket(Socket socket, URI url) throws IOException {
        boolean secure = "https".equals(url.getScheme());
        Socket stream = secure ? secure(socket, url.getHost(), socket.getPort()) : socket;
        in = new DataInputStream(new BufferedInputStream(stream.getInputStream()));
        out = stream.getOutputStream();
        upgrade(url);
    }

    void send(byte[] message) throws IOException {
        send(FINAL | BINARY, message);
    }

    /** Returns the next text or binary message, and answers pings meanwhile, as a proxy may demand. */
    Message receive() throws IOException {
        Writer message = new Writer();
        int kind = CONTINUATION;
        while (true) {
            int first = in.readUnsignedByte();
            int opcode = first & ~FINAL;
            boolean isControl = opcode == PING || opcode == PONG;
            byte[] payload = readPayload(isControl ? TWO_BYTE_LENGTH - 1 : Datagram.MAX_BYTES - message.length());
            if (opcode == PING) {
                send(FINAL | PONG, payload);
            } else if (!isControl) {
                if (opcode > BINARY || (opcode == CONTINUATION) == (kind == CONTINUATION)) {
                    throw new IOException("the server closed the tunnel, or sent a frame out of place");
                }
                kind = Math.max(kind, opcode);
                message.raw(payload);
                if ((first & FINAL) != 0) {
                    return new Message(kind, message.toBytes());
                }
            }
        }
    }

    private byte[] readPayload(int maxBytes) throws IOException {
        int shortLength = in.readUnsignedByte();
        int length = shortLength == TWO_BYTE_LENGTH ? in.readUnsignedShort() : shortLength;
        if (shortLength > TWO_BYTE_LENGTH || length > maxBytes) {
            throw new IOException("the server sent more than a datagram");
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        return bytes;
    }

    private synchronized void send(int first, byte[] payload) throws IOException {
        Writer frame = new Writer().u8(first);
        if (payload.length < TWO_BYTE_LENGTH) {
            frame.u8(MASKED | payload.length);
        } else {
            frame.u8(MASKED | TWO_BYTE_LENGTH).u16(payload.length);
        }
        byte[] mask = randomBytes(4);
        frame.raw(mask);
        for (int i = 0; i < payload.length; i++) {
            frame.u8(payload[i] ^ mask[i % mask.length]);
        }
        out.write(frame.array(), 0, frame.length());
    }

    private static Socket secure(Socket socket, String host, int port) throws IOException {
        SSLSocketFactory factory = (SSLSocketFactory) SSLSocketFactory.getDefault();
        SSLSocket tls = (SSLSocket) factory.createSocket(socket, host, port, true);
        SSLParameters parameters = tls.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        tls.setSSLParameters(parameters);
        return tls;
    }

    private void upgrade(URI url) throws IOException {
        String key = Base64.getEncoder().encodeToString(randomBytes(16));
        String request = "GET " + url.getRawPath() + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery())
                + " HTTP/1.1\r\nHost: " + url.getRawAuthority()
                + "\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: "
                + key + "\r\n\r\n";
        out.write(request.getBytes(ISO_8859_1));
        String head = readHead(in);
        if (!head.startsWith("HTTP/1.1 101") || !head.contains(acceptanceOf(key))) {
            throw new IOException(url + " is not a WebSocket");
        }
    }

    /** Reads the status line and the headers of an HTTP response, and not a byte more. */
    static String readHead(InputStream stream) throws IOException {
        DataInputStream bytes = new DataInputStream(stream);
        StringBuilder head = new StringBuilder();
        while (head.length() < MAX_HEADER_BYTES && head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            head.append((char) bytes.readUnsignedByte());
        }
        return head.toString();
    }

    static String acceptanceOf(String key) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-1").digest((key + ACCEPT_SALT).getBytes(ISO_8859_1));
            return Base64.getEncoder().encodeToString(hash);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java platform has SHA-1", e);
        }
    }

    private byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
