package com.stagecast.relay.server.join;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.control.registry.fleet.Joiners;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.keys.Authority;
import com.stagecast.relay.testing.RealTime;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@RealTime
@Timeout(60)
class EnrolmentClientTest {
    private static final InetAddress HOST = InetAddress.getLoopbackAddress();

    @TempDir
    Path folder;

    @Test
    void givesUpOnAMemberThatFallsSilentInTheMiddleOfItsAnswer() throws Exception {
        Authority.Pem authority = Authority.generate();
        Authority.Pem member = new Authority(authority).issue("one", List.of(HOST), List.of());
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forServer(
                        new ByteArrayInputStream(member.certificate().getBytes(UTF_8)),
                        new ByteArrayInputStream(member.key().getBytes(UTF_8)))
                .sslProvider(SslProvider.JDK)
                .build();
        Path token = Files.writeString(
                folder.resolve("token"),
                new JoinToken("west", Role.VOICE, 0, authority.certificate(), new byte[SigningKey.SIGNATURE_BYTES])
                        .text());
        try (ServerSocket port = tls.context().getServerSocketFactory().createServerSocket(0, 1, HOST)) {
            FutureTask<Socket> answering = new FutureTask<>(() -> {
                Socket socket = port.accept();
                assertThat(socket.getInputStream().read()).isPositive();
                socket.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{".getBytes(UTF_8));
                return socket;
            });
            Thread.ofVirtual().start(answering);
            EnrolmentClient client =
                    new EnrolmentClient(List.of(URI.create("https://127.0.0.1:" + port.getLocalPort())), token);
            Enrolment renewal = new Enrolment(
                    "", Joiners.Phase.SERVING, "west", Address.ipv4(1, 1), List.of(), "", 1, "", "", Levels.OWN);

            try (Authorities _ = client.authorities()) {
                assertThatIOException().isThrownBy(() -> client.send(renewal, List.of()));
            }
            answering.get().close();
        }
    }

    @Test
    void takesANewAuthorityOnlyOnTheFreshWordOfAMemberOfItsOwnRegistry() {
        SigningKey cluster = SigningKey.generate(new Random(1));
        Trust trust = new Trust(cluster.publicKey());
        Enrolment.Authority real = AuthorityProof.sign(identity(cluster, Role.REGISTRY), "now", "pem");

        assertThat(AuthorityProof.isGenuine(real, "now", trust)).isTrue();
        assertThat(List.of(
                        new Enrolment.Authority("another pem", real.proof()),
                        new Enrolment.Authority("pem", "damaged"),
                        AuthorityProof.sign(identity(cluster, Role.REGISTRY), "earlier", "pem"),
                        AuthorityProof.sign(identity(cluster, Role.VOICE), "now", "pem"),
                        AuthorityProof.sign(identity(SigningKey.generate(new Random(2)), Role.REGISTRY), "now", "pem")))
                .noneMatch(said -> AuthorityProof.isGenuine(said, "now", trust));
    }

    private static Identity identity(SigningKey cluster, Role role) {
        return Provision.of(
                        cluster, new Node("one", List.of(role), "", Lane.A, false, "", "", Address.ipv4(1, 1), 1, 0))
                .identity();
    }
}
