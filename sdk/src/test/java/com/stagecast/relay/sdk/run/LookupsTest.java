package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@RealTime
class LookupsTest {
    private static final String TOKEN =
            "e30." + Base64.getUrlEncoder().withoutPadding().encodeToString("{\"room\":\"r\"}".getBytes(UTF_8)) + ".x";

    @Test
    void aLookUpThatHangsHoldsUpNeitherTheStartNorTheClose() throws Exception {
        CompletableFuture<Thread> asker = new CompletableFuture<>();
        CompletableFuture<InetAddress[]> answer = new CompletableFuture<>();
        try (ServerSocket gateway = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            ClientLoop<ListenerMachine> loop = listen(gateway.getLocalPort(), host -> {
                asker.complete(Thread.currentThread());
                return answer.join();
            });

            assertThat(asker.join()).isNotSameAs(Thread.currentThread());
            assertThat(loop.ask(ListenerMachine::stats).played()).isZero();
            loop.stopAfter(loop.machine()::leave);
        } finally {
            answer.complete(new InetAddress[0]);
        }
    }

    @Test
    void aClientThatGetsNoAnswerFollowsItsDoorsNameThroughAFailureAndAMove() throws Exception {
        InetAddress before = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
        InetAddress after = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
        AtomicInteger asked = new AtomicInteger();
        try (ServerSocket gateway = new ServerSocket(0, 50, before);
                DatagramSocket oldDoor = new DatagramSocket(gateway.getLocalPort(), before);
                DatagramSocket newDoor = new DatagramSocket(gateway.getLocalPort(), after)) {
            ClientLoop<ListenerMachine> loop = listen(gateway.getLocalPort(), host -> switch (asked.incrementAndGet()) {
                case 1 -> new InetAddress[] {before};
                case 2 -> throw new UnknownHostException(host);
                default -> new InetAddress[] {after};
            });
            try {
                assertThat(firstByteAt(oldDoor)).isEqualTo(Datagram.LOCATE);
                assertThat(firstByteAt(newDoor)).isEqualTo(Datagram.LOCATE);
            } finally {
                loop.stopAfter(loop.machine()::leave);
            }
        }
    }

    private static ClientLoop<ListenerMachine> listen(int port, Relay.Resolver resolver) throws IOException {
        Relay relay = Relay.named("stagecast://localhost:" + port + "/" + "A".repeat(43), resolver);
        return new ClientLoop<>(
                "fan",
                relay,
                env -> new ListenerMachine(env, relay, TOKEN, ListenerOptions.DEFAULT, frame -> {}),
                ListenerMachine::fail);
    }

    private static int firstByteAt(DatagramSocket door) throws IOException {
        DatagramPacket packet = new DatagramPacket(new byte[Datagram.MAX_BYTES], Datagram.MAX_BYTES);
        door.receive(packet);
        return packet.getData()[0];
    }
}
