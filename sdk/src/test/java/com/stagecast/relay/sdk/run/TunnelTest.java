package com.stagecast.relay.sdk.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.RealTime;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@RealTime
class TunnelTest {
    private static final byte[] FATAL_HANDSHAKE_ALERT = {21, 3, 3, 0, 2, 2, 40};

    @Test
    void aGatewayThatHangsUpInTheHandshakeIsNotDistrusted() throws Exception {
        assertThat(afterAnsweringTheHelloWith(new byte[0]).distrust()).isNull();
    }

    @Test
    void aHandshakeThatTlsItselfEndsIsReported() throws Exception {
        assertThat(afterAnsweringTheHelloWith(FATAL_HANDSHAKE_ALERT).distrust())
                .hasMessageContaining("handshake_failure");
    }

    private static Tunnel afterAnsweringTheHelloWith(byte[] answer) throws IOException, InterruptedException {
        try (ServerSocket gateway = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Tunnel tunnel = new SocketTunnel(new Tunnel.Plan(
                    new Nat64(),
                    (InetSocketAddress) gateway.getLocalSocketAddress(),
                    "https://localhost",
                    "/v1/tunnel/door",
                    datagram -> {}));
            try (Socket client = gateway.accept()) {
                // Closing with bytes unread would be a reset, which the JDK does not report as a failed handshake.
                DataInputStream hello = new DataInputStream(client.getInputStream());
                hello.skipNBytes(3);
                hello.skipNBytes(hello.readUnsignedShort());
                client.getOutputStream().write(answer);
                client.shutdownOutput();
                while (!tunnel.isClosed()) {
                    Thread.sleep(5);
                }
            }
            return tunnel;
        }
    }
}
