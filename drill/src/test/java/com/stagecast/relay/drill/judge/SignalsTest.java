package com.stagecast.relay.drill.judge;

import static com.stagecast.relay.drill.judge.ViolationsTest.assertOnly;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.HandTally;
import com.stagecast.relay.drill.record.HandTally.End;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.ReactionCheck;
import com.stagecast.relay.drill.scenario.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants each wrong total of reactions, and each wrong list of hands. */
class SignalsTest {
    private final Broadcast run = new Broadcast(1, "");
    private final Ear ear = run.seat();
    private final ReactionCheck fan = new ReactionCheck(run.tally, run.programme.room(0), ear);

    @TempDir
    Path folder;

    @Test
    void passesRightTotalsAndHands() throws IOException {
        fan.onSent(0, 3, SECOND);
        fan.onTotals(Map.of("clap", 3L), 2 * SECOND);
        raise("ann", 0, 5, End.LOWERED);
        raise("bob", 0, 5, End.TOLD);
        list(4, "ann", "bob");
        lower("bob", 4);
        list(6, "ann");
        list(9);

        Report report = judge();

        assertThat(report.verdict()).isEqualTo(Verdict.PASSED);
        assertThat(report.value(Key.DELIVERED_REACTIONS)).isEqualTo(1);
    }

    @Test
    void catchesATotalAboveWhatHadBeenSentByThen() throws IOException {
        fan.onSent(0, 1, SECOND);
        fan.onTotals(Map.of("clap", 2L), 2 * SECOND);
        fan.onSent(0, 1, 3 * SECOND);

        assertOnly(judge(), Key.WRONG_TOTALS, 1);
    }

    @Test
    void catchesATotalThatFallsAndANameThatNobodySent() throws IOException {
        fan.onSent(0, 2, SECOND);
        fan.onTotals(Map.of("clap", 2L), 2 * SECOND);
        fan.onTotals(Map.of("clap", 1L), 3 * SECOND);
        fan.onTotals(Map.of("clap", 2L, "boo", 1L), 4 * SECOND);

        assertOnly(judge(), Key.WRONG_TOTALS, 2);
    }

    @Test
    void catchesATotalThatStaysShortThoughNothingFailed() throws IOException {
        fan.onSent(1, 4, SECOND);
        fan.onTotals(Map.of("heart", 3L), 2 * SECOND);

        Report report = judge();

        assertOnly(report, Key.WRONG_TOTALS, 1);
        assertThat(report.value(Key.DELIVERED_REACTIONS)).isEqualTo(0.75);
    }

    @Test
    void catchesARaisedHandThatIsNotListed() throws IOException {
        raise("ann", 0, 10, End.LEFT);
        list(4);

        assertOnly(judge(), Key.WRONG_HANDS, 1);
    }

    @Test
    void catchesAListedHandThatWasNeverRaisedOrIsLongDownOrIsThereTwice() throws IOException {
        raise("bob", 0, 1, End.LOWERED);
        raise("cy", 0, 10, End.LEFT);
        list(5, "ann", "bob", "cy", "cy");

        assertOnly(judge(), Key.WRONG_HANDS, 3);
    }

    @Test
    void catchesAHandThatComesBackAfterTheBackendLoweredIt() throws IOException {
        raise("ann", 0, 5, End.TOLD);
        lower("ann", 4);
        list(6, "ann");

        assertOnly(judge(), Key.WRONG_HANDS, 1);
    }

    @Test
    void catchesAListenerWhoIsNotToldOfALoweringOrIsToldOfNone() throws IOException {
        raise("ann", 0, 10, End.LEFT);
        lower("ann", 4);
        raise("bob", 0, 5, End.TOLD);

        assertOnly(judge(), Key.WRONG_HANDS, 2);
    }

    private void raise(String participant, long fromS, long toS, End end) {
        run.tally.hands.hands.add(new HandTally.Hand(0, participant, fromS * SECOND, toS * SECOND, end, List.of()));
    }

    private void list(long atS, String... participants) {
        run.tally.hands.listings.add(new HandTally.Listing(0, atS * SECOND, atS * SECOND, List.of(participants)));
    }

    private void lower(String participant, long atS) {
        run.tally.hands.lowerings.add(new HandTally.Lowering(0, participant, atS * SECOND + 1, atS * SECOND + 2));
    }

    /** Through a file, as on many hosts. */
    private Report judge() throws IOException {
        run.playAll(ear);
        fan.close(Broadcast.END_NS, true);
        run.record().write(folder.resolve("record"));
        return Judge.judge(run.scenario, List.of(HostRecord.read(folder.resolve("record"))), 0);
    }
}
