package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.Islands;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Says in which world each simulated node and client lives: all in one, or on {@link Islands}. */
final class Homes {
    static final int PORT = 7000;

    private static final int FIRST_CLIENT_IP = 0x64400001;
    private static final int ISLANDS_OF_CLIENTS = 64;

    private final World world;
    private final @Nullable Islands islands;
    private final List<Clients> clients = new ArrayList<>();
    private final Map<String, World> groupsByCell = new HashMap<>();
    private final Map<Address, World> nodes = new HashMap<>();

    /** The clients of one world. Their addresses show which that is. */
    final class Clients {
        final World world = fresh();
        private int nextIp = FIRST_CLIENT_IP + clients.size();

        Address freshAddress() {
            Address address = Address.ipv4(nextIp, PORT);
            nextIp += clients.size();
            return address;
        }
    }

    Homes(World world, boolean onIslands, long leastDelayNs) {
        this.world = world;
        islands = onIslands ? world.split(leastDelayNs, this::at) : null;
        while (clients.size() < (onIslands ? ISLANDS_OF_CLIENTS : 1)) {
            clients.add(new Clients());
        }
    }

    List<Clients> clients() {
        return clients;
    }

    /** The members of a replica group live together, since a {@link SimGroup} does without datagrams. */
    World of(Node node) {
        return nodes.computeIfAbsent(
                node.addressOf(node.roles().getFirst()),
                _ -> node.has(Role.REGISTRY) || node.has(Role.DIRECTORY)
                        ? groupsByCell.computeIfAbsent(node.cell(), _ -> fresh())
                        : fresh());
    }

    private World fresh() {
        return islands == null ? world : islands.add();
    }

    private @Nullable World at(Address address) {
        int number = (int) address.low() - FIRST_CLIENT_IP;
        return number >= 0 ? clients.get(number % clients.size()).world : nodes.get(address);
    }
}
