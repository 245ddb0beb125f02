package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;

/** Makes main rooms of those that brokers report as large. */
public final class Promotions {
    /** One broker core carries this many. Counts come from the cells, so a faulty cell could otherwise have every room promoted. */
    private static final int MOST_MAIN_ROOMS = 2000;

    private final RegistryState state;
    private final Proposer proposer;

    public Promotions(RegistryState state, Proposer proposer) {
        this.state = state;
        this.proposer = proposer;
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers report large rooms");
        }
        Room room = state.catalog().room(in.varint());
        if (room != null && !room.isMain() && state.placement().mainRooms() < MOST_MAIN_ROOMS) {
            proposer.propose(new Command.Promote(room.id(), MOST_MAIN_ROOMS));
        }
    }
}
