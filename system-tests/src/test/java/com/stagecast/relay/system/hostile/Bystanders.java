package com.stagecast.relay.system.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.env.Address;
import java.util.HashMap;
import java.util.Map;

/** Addresses that never answer, and that others send from. It fails the test if they get more than was sent as them. */
final class Bystanders {
    private final Map<Address, Long> creditBytes = new HashMap<>();
    private long receivedBytes;

    Address add(SimCluster cluster) {
        Address address = cluster.freshAddress();
        creditBytes.put(address, 0L);
        return address;
    }

    long receivedBytes() {
        return receivedBytes;
    }

    void onCarried(Address from, Address to, byte[] datagram) {
        creditBytes.computeIfPresent(from, (_, credit) -> credit + datagram.length);
        Long left = creditBytes.computeIfPresent(to, (_, credit) -> credit - datagram.length);
        if (left != null) {
            receivedBytes += datagram.length;
            assertThat(left)
                    .as("bytes sent in a bystander's name, less those sent to it")
                    .isNotNegative();
        }
    }
}
