package com.stagecast.relay.drill.rig.real;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.drill.rig.Admin;
import com.stagecast.relay.drill.rig.Admin.Answer;
import com.stagecast.relay.drill.rig.RoomSettings;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OwnRoomsTest {
    private final SimRig rig = new SimRig(Scale.of(1, 1, 10), 1);
    private final Admin operator = rig.admin();

    @Test
    void aRehearsalLeavesARealRoomOfTheSameNameAloneAndEndsItsOwn() {
        Room real = ask(done -> operator.createRoom("1", "final", RoomSettings.DEFAULT, done));
        OwnRooms rehearsal = new OwnRooms(operator, "drill-1-");
        assertThat(ask(done -> rehearsal.createRoom("1", "final", RoomSettings.DEFAULT, done))
                        .name())
                .isEqualTo("drill-1-final");
        ask(done -> rehearsal.grant("2", "final", "ann", done));

        rehearsal.endAll();
        rig.runUntil(rig.nowNs() + Timing.SECOND);

        assertThat(rehearsal.open()).isEmpty();
        assertThat(ask(done -> operator.readRoom("drill-1-final", done))).isNull();
        assertThat(ask(done -> operator.readRoom("final", done))).isEqualTo(real);
    }

    private Room ask(Consumer<Consumer<Answer<Room>>> call) {
        List<Answer<Room>> answers = new ArrayList<>();
        call.accept(answers::add);
        rig.runUntil(rig.nowNs() + Timing.SECOND);
        return ((Answer.Done<Room>) answers.getFirst()).value();
    }
}
