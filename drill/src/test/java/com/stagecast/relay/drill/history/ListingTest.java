package com.stagecast.relay.drill.history;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Admin.Assignment;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.sdk.listen.Seating;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingTest {
    private static final Seating TOLD = new Seating("voice-1", "east", 5);
    private static final Assignment LISTED = new Assignment("east", 5, "voice-1");
    private static final Assignment KEPT = new Assignment("east", 5, "");

    private final Tally tally = new Tally();
    private final Listing listing = new Listing("ann", new Programme(Scenario.parse("""
                            name = "listing"
                            scale = { run_s = 60, cells = 1, voice_servers_per_cell = 1, seats_per_server = 1 }
                            rooms = [{ id = "match", listeners = 1 }]
                            faults = [{ at_s = 20, for_s = 4, do = "crash", role = "directory" }]
                            """)), tally);

    @Test
    void catchesAnAcknowledgedJoinThatIsNotListed() {
        listing.onRead(TOLD, false, null, SECOND);
        assertThat(tally.counts).containsOnlyKeys(Key.HALF_JOINS);
    }

    @Test
    void skipsAReadOnlyIfTheListenersOwnCellWasSilent() {
        listing.onRead(TOLD, false, LISTED, SECOND);
        listing.onRead(TOLD, false, new Assignment("west", 4, "voice-9", List.of("east")), 3 * SECOND);
        assertThat(tally.get(Tally.Sum.ASSIGNMENTS_CHECKED)).isOne();
        assertThat(tally.counts).isEmpty();
        listing.onRead(TOLD, false, new Assignment("west", 4, "voice-9", List.of("north")), 5 * SECOND);
        assertThat(tally.counts).containsOnlyKeys(Key.LOST_ACKS);
    }

    @Test
    void letsAListingLapseAfterAFaultButNotForGood() {
        listing.onRead(TOLD, false, LISTED, SECOND);
        listing.onRead(TOLD, false, null, 21 * SECOND);
        listing.onRead(TOLD, false, new Assignment("east", 4, "voice-1"), 34 * SECOND);
        assertThat(tally.counts).isEmpty();
        listing.onRead(TOLD, false, null, 36 * SECOND);
        assertThat(tally.counts).containsOnlyKeys(Key.LOST_ACKS);
    }

    @Test
    void callsAnAssignmentThatIsKeptUnlistedAndNotLost() {
        listing.onRead(TOLD, false, LISTED, SECOND);
        listing.onRead(TOLD, false, KEPT, 3 * SECOND);
        assertThat(tally.counts).containsOnlyKeys(Key.HALF_JOINS);
    }

    @Test
    void letsAListingLapseWhileTheDrillStoodStillButNotForGood() {
        listing.onTurn(SECOND);
        listing.onRead(TOLD, false, LISTED, SECOND);
        listing.onTurn(15 * SECOND);
        listing.onRead(TOLD, false, KEPT, 15 * SECOND);
        assertThat(tally.counts).isEmpty();
        for (long atNs = 17 * SECOND; atNs < 40 * SECOND; atNs += Listing.READ_EVERY_NS) {
            listing.onTurn(atNs);
            listing.onRead(TOLD, false, null, atNs);
        }
        assertThat(tally.counts).containsOnlyKeys(Key.LOST_ACKS);
    }

    @Test
    void excusesNoLostAssignmentBecauseTheDrillStoodStill() {
        listing.onTurn(SECOND);
        listing.onRead(TOLD, false, LISTED, SECOND);
        listing.onTurn(15 * SECOND);
        listing.onRead(TOLD, false, null, 15 * SECOND);
        assertThat(tally.counts).containsOnlyKeys(Key.LOST_ACKS);
    }

    @Test
    void catchesAnAssignmentThatStaysUnlistedAfterTheDrillStoodStill() {
        listing.onTurn(SECOND);
        listing.onRead(TOLD, false, LISTED, SECOND);
        for (long atNs = 7 * SECOND; atNs <= 17 * SECOND; atNs += Listing.READ_EVERY_NS) {
            assertThat(tally.counts).isEmpty();
            listing.onTurn(atNs);
            listing.onRead(TOLD, false, KEPT, atNs);
        }
        assertThat(tally.counts).containsOnlyKeys(Key.HALF_JOINS);
    }

    @Test
    void catchesAMoveThatTheListenerWasNotToldOf() {
        listing.onRead(TOLD, false, LISTED, SECOND);
        listing.onRead(TOLD, false, new Assignment("west", 6, "voice-9"), 2 * SECOND);
        assertThat(tally.counts).isEmpty();
        listing.onRead(TOLD, false, new Assignment("west", 6, "voice-9"), 12 * SECOND);
        assertThat(tally.counts).containsOnlyKeys(Key.LOST_ACKS);
    }

    @Test
    void catchesAnAbandonedJoinThatStaysListed() {
        listing.onReadOfAbandoned(null, 0, 10 * SECOND);
        listing.onReadOfAbandoned(KEPT, 0, 10 * SECOND);
        assertThat(tally.counts).isEmpty();
        listing.onReadOfAbandoned(LISTED, 0, 10 * SECOND);
        assertThat(tally.counts).containsOnlyKeys(Key.HALF_JOINS);
    }
}
