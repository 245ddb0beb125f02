package com.stagecast.relay.control.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PresenceLogTest {
    private final PresenceLog log = new PresenceLog();

    @Test
    void pagesThroughOneRoomsEventsAfterTheRingHasWrapped() {
        record(1, 300_000);

        PresenceLog.Page page = log.read(1, 299_001);
        PresenceLog.Page last = log.read(1, 299_999);

        assertThat(page.events()).hasSize(Question.MAX_ITEMS).allMatch(event -> event.room() == 1);
        assertThat(page.events().getFirst().generation()).isEqualTo(299_001);
        assertThat(page.next()).isEqualTo(page.events().getLast().generation() + 1);
        assertThat(page.missed()).isFalse();
        assertThat(last.next()).isEqualTo(log.read(1, 0).next());
        assertThat(log.read(1, 5).missed()).isTrue();
    }

    @Test
    void saysThatEventsWereMissedAcrossARestoredSnapshot() {
        record(1, 10);
        record(50, 60);

        assertThat(log.read(1, 11).missed()).isTrue();
        assertThat(log.read(1, 11).events()).hasSize(5);
        assertThat(log.read(1, 50).missed()).isFalse();
    }

    @Test
    void forgetsAnEndedRoomAndKeepsTheOthersInTheirPlaces() {
        record(1, 10);
        log.record(11, new PresenceLog.Event(2, "fan", 11, true));

        log.forget(room -> room == 1);

        assertThat(log.read(1, 1).events()).isEmpty();
        assertThat(log.read(2, 11))
                .isEqualTo(new PresenceLog.Page(List.of(new PresenceLog.Event(2, "fan", 11, true)), 12, false));
    }

    private void record(long first, long last) {
        for (long sequence = first; sequence <= last; sequence++) {
            log.record(sequence, new PresenceLog.Event(sequence % 2, "fan", sequence, true));
        }
    }
}
