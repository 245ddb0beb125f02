package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.ingest.RtpPort;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random restarts and cuts, with the registry up, never air a replaced device or repeat a packet. */
@Slow
class SourceFaultsTest {
    private static final int STEPS = 30;

    /** For a new device's checkpoint to reach both brokers, and for the frames that were under way to be played. */
    private static final long REPLACED_WITHIN_MS = 400;

    private final List<String> history = new ArrayList<>();
    private final Set<Cut> cuts = new HashSet<>();
    private Studio studio;
    private Random random;
    private String holder = "cy";

    /** Between a host and a broker, both ways. */
    private record Cut(Address host, Address broker) {}

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("sources.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyTheNewestDeviceIsHeard(long seed) throws IOException {
        begin(seed);
        List<Address> hosts = new ArrayList<>();
        Studio.App newest = null;
        char name = '@';
        long sinceNs = 0;
        for (int step = 0; step < STEPS; step++) {
            if (newest == null || random.nextInt(6) == 0) {
                if (newest != null && random.nextBoolean()) {
                    cut(hosts.getLast(), 3); // so that it does not learn of its successor
                }
                history.add("device " + ++name);
                newest = studio.new App(name, SpeakerOptions.DEFAULT);
                hosts.add(newest.device.address().host());
                cut(hosts.getLast(), random.nextInt(3));
                awaitConnection(newest);
                sinceNs = studio.now();
            } else {
                harm(hosts);
            }
            assertThat(studio.sourcesSince(sinceNs))
                    .as("heard after %s", history)
                    .isIn("", "" + name);
            assertThat(newest.ended)
                    .as("the newest one's end after %s", history)
                    .isNull();
        }
        heal();
        assertThat(studio.sourcesSince(sinceNs)).as("heard after %s", history).isEqualTo("" + name);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @ValueSource(longs = 169) // the listener hears two servers, of which one has missed the first run of the packets
    void twinsRepeatNoPacket(long seed) throws IOException {
        begin(seed);
        studio.declaresTwins = true;
        Studio.Encoder encoder = studio.new Encoder('A', 1, 1234);
        List<Node> twins = List.of(encoder.node, studio.new Encoder('A', 2, 1234, false).node);
        encoder.alsoSendTo(twins.getLast());
        Address far = twins.getLast().address();
        long lagNs = random.nextInt(150) * MS;
        studio.heldNs = to -> to.equals(far.withPort(far.port() + RtpPort.OFFSET)) ? lagNs : 0;
        studio.run(1000);
        for (int step = 0; step < STEPS; step++) {
            switch (random.nextInt(5)) {
                case 0 -> {
                    Node twin = twins.get(random.nextInt(2));
                    history.add("restart " + twin.name());
                    studio.edges.kill(twin);
                    studio.edges.start(twin);
                    pass();
                }
                case 1 -> {
                    encoder.on = !encoder.on;
                    history.add("encoder on: " + encoder.on);
                    if (encoder.on && random.nextBoolean()) {
                        history.add("restarted");
                        encoder.restart();
                    }
                    pass();
                }
                default ->
                    harm(twins.stream().map(twin -> twin.address().host()).toList());
            }
            List<Long> heard = studio.mediaTimesUs();
            assertThat(heard.size() - new HashSet<>(heard).size())
                    .as("packets repeated after %s", history)
                    .isZero();
        }
        encoder.on = true;
        heal();
    }

    private void begin(long seed) throws IOException {
        studio = new Studio(seed);
        random = new Random(seed);
        studio.lost = (from, to) ->
                !cuts.isEmpty() && (cuts.contains(new Cut(from.host(), to)) || cuts.contains(new Cut(to.host(), from)));
    }

    private void harm(List<Address> hosts) {
        Node broker = studio.nodes(Role.BROKER)
                .get(random.nextInt(studio.nodes(Role.BROKER).size()));
        switch (random.nextInt(7)) {
            case 0 -> restart(List.of(broker));
            case 1 -> restart(studio.nodes(Role.BROKER));
            case 2 -> restart(studio.nodes(Role.BRIDGE));
            case 3 -> {
                history.add("replace " + broker.name());
                studio.cluster.fleet().kill(broker);
                studio.run(3000);
                studio.cluster.fleet().start(broker);
            }
            case 4 -> {
                holder = holder.equals("cy") ? "guest" : "cy";
                history.add("floor to " + holder);
                studio.cluster.ok(new Write.GrantFloor("final", holder));
            }
            default -> cut(hosts.get(random.nextInt(hosts.size())), random.nextInt(4));
        }
        pass();
    }

    private void restart(List<Node> nodes) {
        history.add("restart " + nodes.stream().map(Node::name).toList());
        studio.restart(nodes);
    }

    /** {@code lanes} has a bit for each lane from whose brokers the host is cut from now on. */
    private void cut(Address host, int lanes) {
        history.add("cut " + host + " " + lanes);
        cuts.removeIf(cut -> cut.host().equals(host));
        studio.nodes(Role.BROKER).stream()
                .filter(broker -> ((lanes >> broker.lane().ordinal()) & 1) == 1)
                .forEach(broker -> cuts.add(new Cut(host, broker.addressOf(Role.BROKER))));
    }

    /** Often too short for the cluster to recover. */
    private void pass() {
        int ms = random.nextInt(random.nextBoolean() ? 500 : 7000);
        history.add(ms + " ms");
        studio.run(ms);
    }

    private void awaitConnection(Studio.App app) {
        assertThat(studio.cluster.world().runUntil(() -> app.hasConnected, 10_000 * MS))
                .as("connected after %s", history)
                .isTrue();
        studio.run(REPLACED_WITHIN_MS);
    }

    private void heal() {
        cuts.clear();
        if (!holder.equals("cy")) {
            studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        }
        studio.run(8000);
        assertThat(studio.gapMsSince(studio.now() - 1000 * MS))
                .as("the gap after %s", history)
                .isLessThan(100);
    }
}
