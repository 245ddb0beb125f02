package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A crowd that comes at one moment to an empty room. */
class RushTest {
    @Test
    void findsEveryServerOfItsCell() {
        Show show = new Show(Scale.of(1, 10, 40), 1);
        List<Phone> crowd = rush(show, 340, ListenerOptions.DEFAULT);
        show.run(1000);

        assertThat(crowd).allMatch(phone -> phone.played > 0);
        assertThat(crowd).filteredOn(RushTest::wasRefused).hasSizeLessThan(crowd.size() / 4);
    }

    @Test
    void isSpreadOverItsCellThoughEachDoorSeesLittleOfIt() {
        Show show = new Show(Scale.of(1, 16, 1000), 1);
        List<Phone> crowd = rush(show, 800, ListenerOptions.DEFAULT);
        show.run(600);

        assertThat(crowd).allMatch(phone -> phone.played > 0);
        assertThat(show.nodes(Role.VOICE, 0)).allMatch(server -> server.counter("listeners") < 300);
    }

    @Test
    void waitsForNoTurnAtAFullCellWhileThereIsAnother() {
        Show show = new Show(Scale.of(2, 1, 40), 1);
        List<Phone> crowd = rush(show, 68, ListenerOptions.DEFAULT.preferring(show.cell(0)));
        show.run(1000);

        assertThat(crowd).allMatch(phone -> phone.played > 0);
    }

    @Test
    void isNotRefusedThoughItOutgrowsItsFirstCell() {
        Show show = new Show(Scale.of(3, 2, 20), 1);
        List<Phone> crowd = rush(show, 102, ListenerOptions.DEFAULT);
        show.run(2000);

        assertThat(crowd).allMatch(phone -> phone.played > 0);
        assertThat(crowd).as("refused with seats free").noneMatch(RushTest::wasRefused);
    }

    private static List<Phone> rush(Show show, int count, ListenerOptions options) {
        return IntStream.range(0, count)
                .mapToObj(n -> show.phone(show.token("fan" + n), options, 20 + n % 100))
                .toList();
    }

    private static boolean wasRefused(Phone phone) {
        return phone.causes.contains(Cause.OVERLOADED);
    }
}
