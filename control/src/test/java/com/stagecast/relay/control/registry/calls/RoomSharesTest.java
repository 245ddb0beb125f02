package com.stagecast.relay.control.registry.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.core.catalog.Capacity;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoomSharesTest {
    @Test
    void anyNumberOfRoomsLeaveOpenCallsForTheBackend() {
        RoomShares shares =
                new RoomShares(new World(1).spawn(Address.ipv4(1, 7000)), new Catalog(List.of()), Capacity.LEAST);
        List<Object> open = new ArrayList<>();

        for (int room = 0; room < 2 * CellSurvey.MAX_OPEN; room++) {
            shares.admit("room-" + room, new Read.GetCounts("room-" + room), _ -> {}, open::add);
        }

        assertThat(open).hasSize(CellSurvey.MAX_OPEN / 16 * 15);
    }
}
