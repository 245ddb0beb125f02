package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.wire.Datagram;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.security.SecureRandom;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** A blocking WebSocket client. Android has none of its own, and a library would be the SDK's largest dependency. */
final class WebSocket {
    private final WebSocketCodec codec;
    private final InputStream in;
    private final OutputStream out;
    private final byte[] buffer = new byte[Datagram.MAX_BYTES];

    /** Opens an http or https URL on a connected socket. Closing that, from any thread, ends every call. */
    WebSocket(Socket socket, URI url) throws IOException {
        boolean secure = "https".equals(url.getScheme());
        Socket stream = secure ? secure(socket, TlsName.of(url.getHost()), socket.getPort()) : socket;
        in = stream.getInputStream();
        out = stream.getOutputStream();
        codec = new WebSocketCodec(url, new SecureRandom());
        write(codec.request());
        while (!codec.isUpgraded()) {
            read();
        }
    }

    void send(byte[] message) throws IOException {
        write(codec.frame(message));
    }

    WebSocketCodec.Message receive() throws IOException {
        WebSocketCodec.Message message;
        while ((message = codec.next(this::write)) == null) {
            read();
        }
        return message;
    }

    private void read() throws IOException {
        int length = in.read(buffer);
        if (length < 0) {
            throw new EOFException("the server closed the tunnel");
        }
        codec.onBytes(buffer, length);
    }

    private synchronized void write(byte[] bytes) throws IOException {
        out.write(bytes);
    }

    private static Socket secure(Socket socket, String host, int port) throws IOException {
        SSLSocketFactory factory = (SSLSocketFactory) SSLSocketFactory.getDefault();
        SSLSocket tls = (SSLSocket) factory.createSocket(socket, host, port, true);
        SSLParameters parameters = tls.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        tls.setSSLParameters(parameters);
        return tls;
    }

    /** Reads the status line and the headers of an HTTP response, and not a byte more. */
    static String readHead(InputStream stream) throws IOException {
        DataInputStream bytes = new DataInputStream(stream);
        StringBuilder head = new StringBuilder();
        while (head.length() < WebSocketCodec.MAX_HEADER_BYTES && head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            head.append((char) bytes.readUnsignedByte());
        }
        return head.toString();
    }
}
