package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps a listener's last hop on its own host, by putting a voice server of that host first among a door's hints. It
 * stops once the listener has heard audio, so that failing over is the relay's own doing.
 */
final class Usher implements Machine {
    private final Machine device;
    private final Supplier<List<Node>> localServers;
    private boolean seated;

    Usher(Machine device, Supplier<List<Node>> localServers) {
        this.device = device;
        this.localServers = localServers;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        int type = datagram.remaining() == 0 ? 0 : datagram.array()[datagram.position()];
        seated |= type == Datagram.AUDIO;
        if (seated || type != Datagram.ROUTE) {
            device.onDatagram(from, datagram);
            return;
        }
        datagram.skip(1);
        long nonce = datagram.u64();
        Route route = Route.read(datagram);
        Route told = route instanceof Route.Seats seats ? localFirst(seats) : route;
        device.onDatagram(from, new Reader(told.write(new Writer(), nonce).toBytes()));
    }

    private Route localFirst(Route.Seats seats) {
        List<Node> local = localServers.get().stream()
                .filter(node -> node.cell().equals(seats.cell()))
                .toList();
        if (local.isEmpty() || seats.servers().isEmpty()) {
            return seats;
        }
        Address first =
                local.get(ThreadLocalRandom.current().nextInt(local.size())).addressOf(Role.VOICE);
        List<Address> servers = Stream.concat(Stream.of(first), seats.servers().stream())
                .distinct()
                .limit(Route.MAX_SERVERS)
                .toList();
        return new Route.Seats(seats.cell(), seats.refusal(), servers, seats.referrals(), seats.waitMs());
    }

    @Override
    public long onTick() {
        return device.onTick();
    }
}
