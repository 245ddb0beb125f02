package com.stagecast.relay.drill.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.drill.history.Call.Kind;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Admin.Answer;
import com.stagecast.relay.drill.scenario.Key;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoomHistoryTest {
    private static final List<String> ANY = List.of();

    private final Tally tally = new Tally();
    private final RoomHistory history = new RoomHistory("match", tally);

    @BeforeEach
    void createAndGrant() {
        call(Kind.CREATE, "", ANY, 0, 10, room(0, "", ANY));
        call(Kind.GRANT, "ann", ANY, 20, 30, room(5, "ann", ANY));
    }

    @Test
    void acceptsEitherOrderOfConcurrentCallsAndAWriteThatNeverAnswered() {
        call(Kind.GRANT, "bob", ANY, 40, 90, room(7, "bob", ANY));
        call(Kind.GRANT, "cy", ANY, 50, 80, room(6, "cy", ANY));
        read(41, 45, room(5, "ann", ANY));
        read(100, 110, room(7, "bob", ANY));
        history.add(Call.begun(Kind.GRANT, "di", ANY, 120));
        read(130, 140, room(7, "bob", ANY));
        read(150, 160, room(8, "di", ANY));
        call(Kind.END, "", ANY, 170, 180, null);
        read(190, 200, null);
        assertThat(violations()).isEmpty();
    }

    @Test
    void catchesALostRoom() {
        read(40, 50, null);
        assertThat(violations()).containsExactly(Key.LOST_ACKS);
    }

    @Test
    void catchesALostGrant() {
        read(40, 50, room(0, "", ANY));
        assertThat(violations()).containsExactly(Key.LOST_ACKS);
    }

    @Test
    void catchesALostAssignmentOfCells() {
        call(Kind.ASSIGN, "", List.of("east"), 40, 50, room(5, "ann", List.of("east")));
        read(60, 70, room(5, "ann", ANY));
        assertThat(violations()).containsExactly(Key.LOST_ACKS);
    }

    @Test
    void catchesAnEndedRoomThatComesBack() {
        call(Kind.END, "", ANY, 40, 50, null);
        read(60, 70, room(5, "ann", ANY));
        assertThat(violations()).containsExactly(Key.LOST_ACKS);
    }

    @Test
    void catchesAReadThatGoesBackOnAnotherWhileAGrantIsInFlight() {
        history.add(Call.begun(Kind.GRANT, "bob", ANY, 40));
        read(50, 60, room(6, "bob", ANY));
        read(70, 80, room(5, "ann", ANY));
        assertThat(violations()).containsExactly(Key.LOST_ACKS);
    }

    @Test
    void catchesAReadThatGoesBackOnAnotherWhileAnAssignmentIsInFlight() {
        history.add(Call.begun(Kind.ASSIGN, "", List.of("east"), 40));
        read(50, 60, room(5, "ann", List.of("east")));
        read(70, 80, room(5, "ann", ANY));
        assertThat(violations()).containsExactly(Key.LOST_ACKS);
    }

    @Test
    void catchesARequestThatAppliedTwice() {
        call(Kind.GRANT, "bob", ANY, 40, 90, room(9, "bob", ANY));
        read(50, 60, room(6, "bob", ANY));
        assertThat(violations()).containsExactly(Key.LOST_ACKS);
    }

    @Test
    void catchesTwoWinnersOfARaceForAName() {
        call(Kind.CREATE, "", ANY, 0, 10, room(0, "", ANY));
        assertThat(violations()).containsExactly(Key.LOST_ACKS);
    }

    @Test
    void catchesAWriteRefusedForARoomThatExists() {
        Call grant = Call.begun(Kind.GRANT, "bob", ANY, 40);
        history.replace(history.add(grant), grant.ended(50, new Answer.Rejected<>("no such room")));
        assertThat(violations()).containsExactly(Key.LOST_ACKS);
    }

    @Test
    void catchesABrokerThatGivesOneGrantToAnotherSpeaker() {
        history.onHolder(5, "bob", 40);
        assertThat(violations()).containsExactly(Key.TWO_HOLDERS);
    }

    private Set<Key> violations() {
        history.check();
        return tally.counts.keySet();
    }

    private void read(long startNs, long endNs, Room seen) {
        call(Kind.READ, "", ANY, startNs, endNs, seen);
    }

    private void call(Kind kind, String speaker, List<String> cells, long startNs, long endNs, Room seen) {
        Call call = Call.begun(kind, speaker, cells, startNs);
        history.replace(history.add(call), call.ended(endNs, new Answer.Done<>(seen)));
    }

    private static Room room(long grant, String speaker, List<String> cells) {
        return new Room(1, "match", cells, 0, 1, false, new Floor(grant, speaker, false));
    }
}
