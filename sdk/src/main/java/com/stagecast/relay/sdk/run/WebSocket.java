package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.security.SecureRandom;
import java.util.Base64;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * As much of a blocking WebSocket client (RFC 6455) as a tunnel needs: short, unfragmented messages. Android has no
 * client of its own, and a library would be the SDK's largest dependency.
 */
final class WebSocket {
    static final int BINARY = 0x82;

    private static final int CLOSE = 0x88;
    private static final int MASKED = 0x80;
    private static final int TWO_BYTE_LENGTH = 126;
    private static final int MAX_HEADER_BYTES = 8192;

    private final SecureRandom random = new SecureRandom();
    private final DataInputStream in;
    private final OutputStream out;

    /** The first byte of its frame tells what kind it is. */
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
        Writer frame = new Writer().u8(BINARY);
        if (message.length < TWO_BYTE_LENGTH) {
            frame.u8(MASKED | message.length);
        } else {
            frame.u8(MASKED | TWO_BYTE_LENGTH).u16(message.length);
        }
        byte[] mask = randomBytes(4);
        frame.raw(mask);
        for (int i = 0; i < message.length; i++) {
            frame.u8(message[i] ^ mask[i % mask.length]);
        }
        out.write(frame.array(), 0, frame.length());
    }

    Message receive() throws IOException {
        int kind = in.readUnsignedByte();
        int shortLength = in.readUnsignedByte();
        int length = shortLength == TWO_BYTE_LENGTH ? in.readUnsignedShort() : shortLength;
        if (kind == CLOSE || shortLength > TWO_BYTE_LENGTH || length > Datagram.MAX_BYTES) {
            throw new IOException("the server closed the tunnel, or sent more than a datagram");
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        return new Message(kind, bytes);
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
        String request = "GET " + url.getRawPath() + " HTTP/1.1\r\nHost: " + url.getRawAuthority()
                + "\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: "
                + Base64.getEncoder().encodeToString(randomBytes(16)) + "\r\n\r\n";
        out.write(request.getBytes(ISO_8859_1));
        StringBuilder header = new StringBuilder();
        while (header.length() < MAX_HEADER_BYTES && header.indexOf("\r\n\r\n", header.length() - 4) < 0) {
            header.append((char) in.readUnsignedByte());
        }
        if (header.indexOf("HTTP/1.1 101") != 0) {
            throw new IOException(url + " is not a WebSocket");
        }
    }

    private byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
