package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A speaker without the floor changes device while the registry is down, at brokers that have restarted since. */
class DeviceChangeWithoutRegistryTest {
    private final Set<Address> away = new HashSet<>();
    private Studio studio;
    private Studio.App old;
    private Studio.App current;

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void theOldDeviceStaysOutIfItReturnsWhileTheNewOneIsAway(int earlierDevices) throws IOException {
        changeDeviceAndLoseBoth(earlierDevices);

        bringBack(old);
        bringBack(current);
        startRegistry();

        assertOnlyTheNewOneIsLeft();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void theNewDeviceIsNotEndedIfTheRegistryReturnsWhileItIsAway(int earlierDevices) throws IOException {
        changeDeviceAndLoseBoth(earlierDevices);

        startRegistry();
        bringBack(current);
        bringBack(old);

        assertOnlyTheNewOneIsLeft();
    }

    @Test
    void theNewDeviceIsNotEndedIfTheBrokersRestartASecondTimeBeforeTheRegistryReturns() throws IOException {
        changeDeviceAndLoseBoth(3);

        restartBrokers();
        startRegistry();
        bringBack(current);
        bringBack(old);

        assertOnlyTheNewOneIsLeft();
    }

    @Test
    void aDeviceThatNoNodeRemembersDoesNotEndOneThatCameAfterTheRegistryReturned() throws IOException {
        changeDeviceAndLoseBoth(3);
        restartBrokers();
        startRegistry();
        old = current;
        current = studio.new App('N', SpeakerOptions.DEFAULT);
        studio.run(2000);

        bringBack(old);

        assertOnlyTheNewOneIsLeft();
    }

    @Test
    void theOldDeviceGivesWayIfItReturnsFirstToBrokersThatHaveForgottenBoth() throws IOException {
        changeDeviceAndLoseBoth(3);
        restartBrokers();

        bringBack(old);
        bringBack(current);
        startRegistry();

        assertOnlyTheNewOneIsLeft();
    }

    @ParameterizedTest
    @CsvSource({"A, 5", "B, 5", "A, -60", "B, -60", "A, 7200", "B, 7200", "A, -40000000", "B, -40000000"})
    void eachNewDeviceReplacesTheLastThoughOneLanesClocksAreWrong(Lane lane, long wrongByS) throws IOException {
        studio = new Studio(1);
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        restartBrokers();
        studio.cluster.nodes(Role.BROKER).stream()
                .filter(broker -> broker.node().lane() == lane)
                .forEach(broker -> broker.process().stepWallClock(wrongByS * 1000));
        current = studio.new App('O', SpeakerOptions.DEFAULT);
        studio.run(8000);

        for (int i = 0; i < 4; i++) {
            old = current;
            current = studio.new App('N', SpeakerOptions.DEFAULT);
            studio.run(8000);

            assertThat(current.ended).as("the new device's end").isNull();
            assertThat(old.ended).isEqualTo(Reason.REPLACED);
        }
    }

    /** Earlier devices put the old one's base above any that a broker which has forgotten them gives out. */
    private void changeDeviceAndLoseBoth(int earlierDevices) throws IOException {
        studio = new Studio(1);
        studio.lost = (from, to) -> away.contains(from) || away.contains(to);
        studio.cluster.ok(new Write.GrantFloor("final", "guest"));
        for (int i = 0; i <= earlierDevices; i++) {
            old = studio.new App('O', SpeakerOptions.DEFAULT);
            studio.run(3000);
        }
        away.add(old.device.address());
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::kill);
        restartBrokers();
        current = studio.new App('N', SpeakerOptions.DEFAULT);
        studio.run(2000);
        assertThat(current.hasConnected).isTrue();
        away.add(current.device.address());
        studio.run(1000);
    }

    private void restartBrokers() {
        for (Node each : studio.nodes(Role.BROKER)) {
            studio.restart(List.of(each));
            studio.run(2000);
        }
    }

    private void startRegistry() {
        studio.nodes(Role.REGISTRY).forEach(studio.cluster.fleet()::start);
        studio.run(8000);
    }

    private void bringBack(Studio.App app) {
        away.remove(app.device.address());
        studio.run(4000);
    }

    private void assertOnlyTheNewOneIsLeft() {
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        studio.run(2000);

        assertThat(current.ended).as("the new device's end").isNull();
        assertThat(old.ended).isEqualTo(Reason.REPLACED);
        assertThat(studio.sourcesSince(0)).isEqualTo("N");
    }
}
