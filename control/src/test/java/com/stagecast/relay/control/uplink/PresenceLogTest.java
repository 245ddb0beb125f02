package com.stagecast.relay.control.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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
    void forgetsAnEndedRoomAndKeepsTheOthersInTheirPlaces() {
        record(1, 10);
        log.record(new PresenceLog.Event(2, "fan", 11, true));

        log.forget(room -> room == 1);

        assertThat(log.read(1, 1).events()).isEmpty();
        assertThat(log.read(2, 11))
                .isEqualTo(new PresenceLog.Page(List.of(new PresenceLog.Event(2, "fan", 11, true)), 12, false));
    }

    @Test
    void givesBackExactlyTheLastEventsOfEachRoomThatHasNotEnded() {
        Random random = new Random(1);
        List<PresenceLog.Event> all = new ArrayList<>();
        for (int sequence = 1; sequence <= 270_001; sequence++) {
            long room = random.nextInt(1000) == 0 ? 3 : 1 + random.nextInt(2); // most blocks lack room 3
            all.add(new PresenceLog.Event(room, "fän-" + sequence, random.nextLong(1L << 50), random.nextBoolean()));
            log.record(all.getLast());
        }
        log.forget(room -> room == 2);

        List<PresenceLog.Event> kept = all.subList(all.size() - 262_144, all.size());
        for (long room = 1; room <= 3; room++) {
            long wanted = room == 2 ? -1 : room;
            assertThat(readToTheEnd(room, all.size() - kept.size() + 1))
                    .isEqualTo(kept.stream()
                            .filter(event -> event.room() == wanted)
                            .toList());
        }
        assertThat(log.read(1, all.size() - kept.size()).missed()).isTrue();
    }

    private List<PresenceLog.Event> readToTheEnd(long room, long from) {
        List<PresenceLog.Event> events = new ArrayList<>();
        for (long at = from; at < log.read(room, 0).next(); ) {
            PresenceLog.Page page = log.read(room, at);
            assertThat(page.missed()).isFalse();
            events.addAll(page.events());
            at = page.next();
        }
        return events;
    }

    private void record(long first, long last) {
        for (long sequence = first; sequence <= last; sequence++) {
            log.record(new PresenceLog.Event(sequence % 2, "fan", sequence, true));
        }
    }
}
