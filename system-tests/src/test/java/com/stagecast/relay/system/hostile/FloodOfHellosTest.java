package com.stagecast.relay.system.hostile;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Doorman;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.KnownIssue;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One host asks for more checks than a voice server can make. */
class FloodOfHellosTest {
    private SimCluster cluster;
    private SimNode voice;
    private Address server;

    FloodOfHellosTest() {
        startWithSeats(100);
    }

    private void startWithSeats(int each) {
        cluster = SimCluster.start(Scale.of(1, 2, each), 1);
        voice = cluster.nodes(Role.VOICE).getFirst();
        server = voice.node().addressOf(Role.VOICE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void othersStillJoinAtOnce(boolean hellosOpen) {
        cluster.ok(new Write.CreateRoom("final"));
        assertOthersJoinAtOnce(List.of("nonsense"), hellosOpen);
    }

    @Test
    void othersStillJoinAtOnceIfItsTokenIsGood() {
        cluster.ok(new Write.CreateRoom("final"));
        assertOthersJoinAtOnce(goodTokens(1), true);
    }

    @Test
    @KnownIssue("an honest join's wait")
    void othersStillJoinAtOnceIfItHasManyGoodTokens() {
        cluster.ok(new Write.CreateRoom("final"));
        assertOthersJoinAtOnce(goodTokens(500), true);
    }

    @Test
    void theyDoIfItCannotFillTheSeats() {
        startWithSeats(50_000);
        cluster.ok(new Write.CreateRoom("final"));
        assertOthersJoinAtOnce(goodTokens(500), true);
    }

    @Test
    void aCrowdBehindOneAddressGetsEverySeat() {
        cluster.ok(new Write.CreateRoom("final"));
        Address nat = cluster.freshAddress();
        List<ListenerMachine> crowd = new ArrayList<>();
        for (String token : goodTokens(200)) {
            SimProcess phone = cluster.world().spawn(nat.withPort(20_000 + crowd.size()));
            crowd.add(phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, _ -> {})));
        }

        cluster.world().runFor(5 * SECOND);

        assertThat(crowd).allMatch(listener -> listener.state() == ListenerState.LISTENING);
    }

    private List<String> goodTokens(int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> cluster.token("troll " + n, "final", Access.LISTENER))
                .toList();
    }

    private void assertOthersJoinAtOnce(List<String> floodersTokens, boolean hellosOpen) {
        voice.process().setWorkNs(600_000);
        SimProcess flooder = cluster.client();
        flooder.run(new Flooder(flooder, floodersTokens, hellosOpen));
        cluster.world().runFor(SECOND);

        for (int i = 1; i <= 20; i++) {
            JoinRequest join = new JoinRequest(cluster.token("fan " + i, "final", Access.LISTENER), new byte[0]);
            long startNs = cluster.world().nowNs();
            Rogue fan = new Rogue(cluster, server, Dialer.Greeting.withToken(join.toBytes()), i);
            cluster.world()
                    .runUntil(() -> !fan.answers.isEmpty() && Answers.lastReply(fan) instanceof Reply.Welcome, SECOND);

            assertThat(cluster.world().nowNs() - startNs)
                    .as("an honest join's wait")
                    .isLessThan(200 * MS);
        }
    }

    @Test
    void theEdgeChecksFewOfItsTokensAndAllOfACrowdsBehindOneAddress() {
        Doorman doorman = new Doorman(voice.process());
        List<String> checked = new ArrayList<>();
        Client nobody = new Client() {
            @Override
            public void onOpened(Session session, String answer) {}

            @Override
            public void onEnded(Reason reason, int retryMs) {}
        };
        for (int i = 0; i < 1000; i++) {
            boolean isStale = i % 3 == 0;
            doorman.admit(new InetSocketAddress("192.0.2.1", i), nobody, client -> {
                checked.add("flood");
                client.onEnded(Reason.BAD_TOKEN, 0);
            });
            doorman.admit(new InetSocketAddress("192.0.2.2", i), nobody, client -> {
                checked.add("crowd");
                if (isStale) {
                    client.onEnded(Reason.BAD_TOKEN, 0);
                } else {
                    client.onOpened(null, "");
                }
            });
        }

        assertThat(checked).filteredOn("flood"::equals).hasSizeLessThan(64);
        assertThat(checked).filteredOn("crowd"::equals).hasSize(1000);
    }

    /** Begins 2,000 handshakes a second, and heeds no advice to wait. */
    private final class Flooder implements Machine {
        private final SimProcess process;
        private final List<String> tokens;
        private final boolean hellosOpen;
        private final Map<Long, Dialer> dialers = new HashMap<>();
        private long nextNs;
        private int begun;

        Flooder(SimProcess process, List<String> tokens, boolean hellosOpen) {
            this.tokens = tokens;
            this.process = process;
            this.hellosOpen = hellosOpen;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            int type = datagram.u8();
            long id = datagram.u64();
            Dialer dialer = dialers.remove(id);
            if (dialer == null || type != Datagram.OFFER) {
                return;
            } else if (hellosOpen) {
                dialer.onDatagram(type, datagram);
                dialer.onTick();
            } else {
                datagram.u8();
                Writer hello = new Writer().u8(Datagram.HELLO).u64(id).raw(datagram.raw(16));
                hello.choice(Caller.TOKEN).bytes(new byte[32]).padTo(200);
                process.send(server, hello.array(), hello.length());
            }
        }

        @Override
        public long onTick() {
            if (process.nowNs() >= nextNs) {
                nextNs = process.nowNs() + 10 * MS;
                for (int i = 0; i < 20; i++) {
                    byte[] body = new JoinRequest(tokens.get(begun++ % tokens.size()), new byte[0]).toBytes();
                    Dialer dialer = new Dialer(
                            process, cluster.relay().trust(), server, _ -> true, Dialer.Greeting.withToken(body));
                    dialers.put(dialer.id(), dialer);
                    dialer.onTick();
                }
            }
            return nextNs;
        }
    }
}
