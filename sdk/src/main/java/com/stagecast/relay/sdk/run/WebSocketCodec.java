package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * As much of a WebSocket client's bytes (RFC 6455) as a tunnel needs: the upgrade, and short messages. One thread may
 * {@link #frame} while another reads.
 */
public final class WebSocketCodec {
    static final int BINARY = 2;
    static final int MAX_HEADER_BYTES = 8192;

    private static final int CONTINUATION = 0;
    private static final int PING = 9;
    private static final int PONG = 10;
    private static final int FINAL = 0x80;
    private static final String ACCEPT_SALT = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
    private static final String END_OF_HEAD = "\r\n\r\n";
    private static final int MASKED = 0x80;
    private static final int TWO_BYTE_LENGTH = 126;

    private final URI url;
    private final Random random;
    private final String key;
    private final Writer message = new Writer();
    private int kind = CONTINUATION;
    private byte[] received = {};
    private int readTo;
    private boolean upgraded;

    /** Its kind is the opcode of its first frame. */
    public record Message(int kind, byte[] bytes) {}

    /** The way to the server. */
    public interface Output {
        void write(byte[] bytes) throws IOException;
    }

    public WebSocketCodec(URI url, Random random) {
        this.url = url;
        this.random = random;
        key = Base64.getEncoder().encodeToString(Keys.random(random, 16));
    }

    /** What to send first. */
    public byte[] request() {
        String request = "GET " + url.getRawPath() + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery())
                + " HTTP/1.1\r\nHost: " + url.getRawAuthority()
                + "\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: "
                + key + END_OF_HEAD;
        return request.getBytes(ISO_8859_1);
    }

    /** A binary message, as it is sent. */
    public byte[] frame(byte[] payload) {
        return frame(BINARY, payload);
    }

    /** Takes what the server has sent. */
    public void onBytes(byte[] bytes, int length) {
        int unread = received.length - readTo;
        byte[] all = new byte[unread + length];
        System.arraycopy(received, readTo, all, 0, unread);
        System.arraycopy(bytes, 0, all, unread, length);
        received = all;
        readTo = 0;
    }

    /** Whether the server has agreed yet. It throws if the server has refused. */
    boolean isUpgraded() throws IOException {
        if (upgraded) {
            return true;
        }
        String text = new String(received, ISO_8859_1);
        int end = text.indexOf(END_OF_HEAD);
        if (end < 0 && text.length() < MAX_HEADER_BYTES) {
            return false;
        }
        if (end < 0
                || !text.startsWith("HTTP/1.1 101")
                || !text.substring(0, end).contains(acceptanceOf(key))) {
            throw new IOException(url + " is not a WebSocket");
        }
        readTo = end + END_OF_HEAD.length();
        upgraded = true;
        return true;
    }

    /** The next text or binary message, or null until more bytes have come. It answers pings, as a proxy may demand. */
    public @Nullable Message next(Output server) throws IOException {
        while (isUpgraded() && readTo + 2 <= received.length) {
            int first = unsigned(readTo);
            int opcode = first & ~FINAL;
            boolean isControl = opcode == PING || opcode == PONG;
            byte[] payload = takePayload(isControl ? TWO_BYTE_LENGTH - 1 : Datagram.MAX_BYTES - message.length());
            if (payload == null) {
                break;
            } else if (opcode == PING) {
                server.write(frame(PONG, payload));
            } else if (!isControl) {
                if (opcode > BINARY || (opcode == CONTINUATION) == (kind == CONTINUATION)) {
                    throw new IOException("the server closed the tunnel, or sent a frame out of place");
                }
                kind = Math.max(kind, opcode);
                message.raw(payload);
                if ((first & FINAL) != 0) {
                    Message whole = new Message(kind, message.toBytes());
                    kind = CONTINUATION;
                    message.clear();
                    return whole;
                }
            }
        }
        return null;
    }

    static String acceptanceOf(String key) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-1").digest((key + ACCEPT_SALT).getBytes(ISO_8859_1));
            return Base64.getEncoder().encodeToString(hash);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java platform has SHA-1", e);
        }
    }

    /** Null if the frame is not whole yet. */
    private byte @Nullable [] takePayload(int maxBytes) throws IOException {
        int shortLength = unsigned(readTo + 1);
        int from = readTo + (shortLength == TWO_BYTE_LENGTH ? 4 : 2);
        if (from > received.length) {
            return null;
        }
        int length = shortLength == TWO_BYTE_LENGTH ? (unsigned(from - 2) << 8) | unsigned(from - 1) : shortLength;
        if (shortLength > TWO_BYTE_LENGTH || length > maxBytes) {
            throw new IOException("the server sent more than a datagram");
        }
        if (from + length > received.length) {
            return null;
        }
        readTo = from + length;
        return Arrays.copyOfRange(received, from, readTo);
    }

    private int unsigned(int at) {
        return received[at] & 0xff;
    }

    private byte[] frame(int opcode, byte[] payload) {
        Writer frame = new Writer().u8(FINAL | opcode);
        if (payload.length < TWO_BYTE_LENGTH) {
            frame.u8(MASKED | payload.length);
        } else {
            frame.u8(MASKED | TWO_BYTE_LENGTH).u16(payload.length);
        }
        byte[] mask = Keys.random(random, 4);
        frame.raw(mask);
        for (int i = 0; i < payload.length; i++) {
            frame.u8(payload[i] ^ mask[i % mask.length]);
        }
        return frame.toBytes();
    }
}
