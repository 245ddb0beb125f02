package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A caster's first device loses its network, and comes back to a broker that does not hear the second. */
class ReplacedSourceTest {
    private final Studio studio;
    private final Studio.App old;
    private final Studio.App current;
    private final Node broker;
    private final long sinceNs;

    ReplacedSourceTest() throws IOException {
        studio = new Studio(1);
        old = studio.new App('O', SpeakerOptions.DEFAULT);
        studio.run(1000);
        studio.lost = (from, to) -> from.equals(old.device.address()) || to.equals(old.device.address());
        current = studio.new App('N', SpeakerOptions.DEFAULT);
        studio.run(1000);
        sinceNs = studio.now();
        broker = studio.broker(Lane.A);
    }

    @Test
    void staysOutIfThatBrokerHasLostItsSlot() {
        studio.cluster.fleet().pause(broker);
        studio.run(1500);
        studio.cluster.fleet().resume(broker);
        studio.run(6000);

        assertStaysOutAfter((from, to) -> from.equals(old.device.address()) && !isTheBroker(to));
    }

    @Test
    void staysOutIfThatBrokerHasRestarted() {
        BiPredicate<Address, Address> cut = (from, to) -> from.equals(current.device.address()) && isTheBroker(to);
        studio.lost = studio.lost.or(cut);
        studio.restart(List.of(broker));
        studio.run(6000);

        assertStaysOutAfter(cut);
    }

    @Test
    void staysOutWhileTheNewOneIsAwayForLong() {
        studio.lost = studio.lost.or(this::isTheNewOnes);
        studio.run(6500);

        assertStaysOutAfter(this::isTheNewOnes);
    }

    @Test
    void staysOutIfTheFloorWentToAGuestAndBackMeanwhile() {
        studio.lost = studio.lost.or(this::isTheNewOnes);
        studio.cluster.ok(new Write.GrantFloor("final", "guest"));
        studio.run(8000);
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));

        assertStaysOutAfter(this::isTheNewOnes);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150})
    void staysOutIfBothBrokersRestartedWhileAGuestHadTheFloor(int registryAwayMs) {
        studio.lost = studio.lost.or(this::isTheNewOnes);
        studio.cluster.ok(new Write.GrantFloor("final", "guest"));
        restartBrokersInTurn();
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        List<Address> members = studio.nodes(Role.REGISTRY).stream()
                .map(node -> node.addressOf(Role.REGISTRY))
                .toList();
        studio.heldNs = to -> members.contains(to) ? registryAwayMs * Timing.MS : 0;
        studio.lost = this::isTheNewOnes;
        studio.run(2500);

        assertThat(studio.sourcesSince(sinceNs)).as("who was heard").isEqualTo("N");
    }

    @Test
    void staysOutEvenIfBothBrokersRestartWhileTheNewOneIsAway() {
        studio.lost = studio.lost.or(this::isTheNewOnes);
        studio.restart(studio.nodes(Role.BROKER));
        studio.run(4000);

        assertStaysOutAfter(this::isTheNewOnes);
    }

    @Test
    void staysOutIfTheyRestartWithTheRegistryDown() {
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        studio.lost = studio.lost.or(this::isTheNewOnes);
        restartBrokersInTurn();

        assertStaysOutAfter(this::isTheNewOnes);
    }

    @Test
    void staysOutIfEveryNodeRestartsWhileTheNewOneIsAway() {
        studio.lost = studio.lost.or(this::isTheNewOnes);
        studio.restart(studio.cluster.layout().nodes());
        studio.run(15_000);

        assertStaysOutAfter(this::isTheNewOnes);
    }

    @Test
    void staysOutIfBothBrokersRestartedBeforeTheNewOneWentAway() {
        restartBrokersInTurn();
        studio.lost = studio.lost.or(this::isTheNewOnes);
        studio.run(6500);

        assertStaysOutAfter(this::isTheNewOnes);
    }

    @Test
    void staysOutIfAnEncoderCoversForTheNewOneThroughTheRestarts() {
        studio.new Encoder('B', 1, 2);
        studio.lost = studio.lost.or(this::isTheNewOnes);
        studio.run(1000);
        restartBrokersInTurn();
        restartBrokersInTurn();

        assertStaysOutAfter(this::isTheNewOnes, "NB");
    }

    @Test
    void endsAtOneBrokersWordBeforeThatOneRestartsToo() {
        BiPredicate<Address, Address> cut = (from, to) -> from.equals(current.device.address()) && isTheBroker(to);
        studio.lost = studio.lost.or(cut);
        studio.restart(List.of(broker));
        studio.run(6000);
        studio.lost = cut;
        studio.run(4000);

        assertThat(old.ended).isEqualTo(Reason.REPLACED);
    }

    private void assertStaysOutAfter(BiPredicate<Address, Address> lostAtFirst) {
        assertStaysOutAfter(lostAtFirst, "N");
    }

    private void assertStaysOutAfter(BiPredicate<Address, Address> lostAtFirst, String heard) {
        studio.lost = lostAtFirst;
        studio.run(2500);
        studio.lost = (_, _) -> false;
        studio.run(5000);

        assertThat(current.ended).as("the newer one's end").isNull();
        assertThat(old.ended).isEqualTo(Reason.REPLACED);
        assertThat(studio.sourcesSince(sinceNs)).isEqualTo(heard);
        assertThat(studio.sourcesSince(studio.now() - Timing.SECOND)).isEqualTo("N");
    }

    private void restartBrokersInTurn() {
        for (Node each : studio.nodes(Role.BROKER)) {
            studio.restart(List.of(each));
            studio.run(2000);
        }
    }

    private boolean isTheNewOnes(Address from, Address to) {
        return from.equals(current.device.address()) || to.equals(current.device.address());
    }

    private boolean isTheBroker(Address address) {
        return address.equals(broker.addressOf(Role.BROKER));
    }
}
