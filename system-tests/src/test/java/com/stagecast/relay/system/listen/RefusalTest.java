package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import org.junit.jupiter.api.Test;

/** A newcomer is turned away only when there is no seat. */
class RefusalTest {
    @Test
    void aRushFillsAWideCell() {
        Show show = new Show(Scale.of(1, 20, 20), 1);

        ReserveTest.arrive(show, 600);
        show.run(4000);

        assertThat(show.count("listeners")).isGreaterThanOrEqualTo(400 * 95 / 100);
    }

    @Test
    void aServerThatWakesIsNotOfferedWhileItReadsItsBacklog() {
        Show show = new Show(1, 3, 2);
        SimProcess paused = show.serverOf(show.seat(1, 4).getFirst()).process();
        paused.pause();
        show.run(1500);

        paused.resume();
        for (int n = 0; n < 30; n++) {
            show.phone(show.token("late" + n), ListenerOptions.DEFAULT, 4);
            show.run(10);
        }
        show.run(1000);

        assertAllInWithNoRefusal(show);
    }

    @Test
    void aServerThatHasJustStartedTurnsNobodyAwayFromItsCell() {
        Show show = new Show(1, 3, 4);
        SimNode server = show.serverOf(show.seat(1, 4).getFirst());
        show.kill(server);
        show.run(1500);

        show.cluster.fleet().start(server.node());
        for (int n = 0; n < 60; n++) {
            show.phone(show.token("late" + n), ListenerOptions.DEFAULT, 4);
            show.run(5);
        }
        show.run(1000);

        assertAllInWithNoRefusal(show);
    }

    /** An ended room has no feed, and the servers still carry it for a moment. */
    @Test
    void aRoomIsJoinedAsItOpensJustAfterTheLastOneEnded() {
        Show show = new Show(1, 2, 3);
        show.seat(2, 4);
        show.cluster.ok(new Write.EndRoom(Show.ROOM));
        show.run(1000);
        show.phones.clear();

        show.cluster.ok(new Write.CreateRoom("next"));
        show.phone(show.cluster.token("ann", "next", Claims.Access.LISTENER), ListenerOptions.DEFAULT, 4);
        show.run(3000);

        assertAllInWithNoRefusal(show);
    }

    private static void assertAllInWithNoRefusal(Show show) {
        assertThat(show.phones).allSatisfy(phone -> {
            assertThat(phone.machine.seating()).isNotNull();
            assertThat(phone.causes).doesNotContain(Cause.OVERLOADED, Cause.UNAVAILABLE);
        });
    }
}
