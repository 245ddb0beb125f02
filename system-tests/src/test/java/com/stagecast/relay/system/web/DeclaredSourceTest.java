package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.edge.ingest.Declaration;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.KnownIssue;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources that say which grant they are for, and which are one application's main and backup. */
class DeclaredSourceTest {
    private static final Declaration MAIN = new Declaration(7, false, SpeakerOptions.ANY_GRANT);
    private static final Declaration BACKUP = new Declaration(7, true, SpeakerOptions.ANY_GRANT);
    private static final Declaration ONE_TURN = new Declaration(0, false, SpeakerOptions.NEXT_GRANT);

    private final Studio studio = new Studio(1);

    DeclaredSourceTest() throws IOException {}

    @Test
    void aSourceForOneGrantIsNotHeardUnderTheNextAndKeepsNobodyOut() {
        studio.cluster.ok(new Write.RevokeFloor("final"));
        Studio.Page page = studio.new Page('A', 1, ONE_TURN);
        studio.run(1000);
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        studio.run(1000);
        assertThat(studio.sourcesSince(0)).isEqualTo("A");

        studio.cluster.ok(new Write.RevokeFloor("final"));
        long sinceNs = studio.now();
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        studio.run(2000);
        assertThat(studio.sourcesSince(sinceNs)).isEmpty();
        assertThat(page.status().onAir()).isFalse();

        studio.new Page('B', 2, ONE_TURN);
        studio.run(1000);
        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("B");
        assertThat(page.status().yielding()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1500})
    void aSourceForOneGrantStaysOnAirWhenCuesAreCalledOff(int afterMs) {
        assertOnAirThroughCuesThatAreCalledOff(afterMs);
    }

    @Test
    @KnownIssue("on air")
    void alsoIfACueIsCalledOffInItsLastSecond() {
        assertOnAirThroughCuesThatAreCalledOff(2400);
    }

    private void assertOnAirThroughCuesThatAreCalledOff(int afterMs) {
        Studio.Page page = studio.new Page('A', 1, ONE_TURN);
        studio.run(1000);
        long grant = page.status().boundTo();
        long sinceNs = studio.now();

        for (int i = 0; i < 2; i++) {
            cueAGuest();
            studio.run(afterMs);
            studio.cluster.ok(new Write.GrantFloor("final", "cy"));
            studio.run(1000);
        }

        assertThat(page.status().onAir()).as("on air").isTrue();
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(150);
        assertThat(page.status().boundTo()).isEqualTo(grant);
    }

    @Test
    void soDoesOneThatComesBackElsewhereAfterTheCuedGuestWasRemoved() {
        long grant =
                studio.cluster.ok(new Write.GrantFloor("final", "cy")).floor().grant();
        cueAGuest();
        studio.cluster.ok(new Write.RemoveParticipant("final", "guest"));
        studio.run(1000);

        studio.new Page('X', 1, new Declaration(0, false, grant - 1));
        studio.run(1000);
        studio.new Page('A', 2, new Declaration(0, false, grant));
        studio.run(1000);

        assertThat(studio.sourcesSince(0)).isEqualTo("A");
    }

    @Test
    @KnownIssue("the sources that are heard")
    void andOneThatComesBackAfterBothBrokersHaveRestarted() {
        long grant =
                studio.cluster.ok(new Write.GrantFloor("final", "cy")).floor().grant();
        cueAGuest();
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        studio.run(1000);
        studio.restart(studio.nodes(Role.BROKER));
        studio.run(5000);

        studio.new Page('A', 1, new Declaration(0, false, grant));
        studio.run(3000);

        assertThat(studio.sourcesSince(0)).as("the sources that are heard").isEqualTo("A");
    }

    enum Break {
        CUE_RUNS_OUT,
        CUE_RUNS_OUT_IN_AN_ELECTION,
        GRANTED_AT_ONCE,
        REVOKED_IN_THE_CUE,
        REVOKED_AFTER_IT_IS_CALLED_OFF
    }

    @ParameterizedTest
    @EnumSource
    void butNotIfTheFloorHasLeftItsParticipantInBetween(Break how) {
        studio.new Page('A', 1, ONE_TURN);
        studio.run(1000);
        cueAGuest();
        switch (how) {
            case CUE_RUNS_OUT -> studio.run(4000);
            case CUE_RUNS_OUT_IN_AN_ELECTION -> {
                studio.run(2800);
                String leader = studio.cluster.ok(new Read.GetCluster()).leader();
                studio.cluster.fleet().kill(studio.cluster.node(leader).node());
                studio.run(500);
            }
            case GRANTED_AT_ONCE -> studio.cluster.ok(new Write.GrantFloor("final", "guest"));
            case REVOKED_IN_THE_CUE -> studio.cluster.ok(new Write.RevokeFloor("final"));
            case REVOKED_AFTER_IT_IS_CALLED_OFF -> {
                studio.cluster.ok(new Write.GrantFloor("final", "cy"));
                studio.cluster.ok(new Write.RevokeFloor("final"));
            }
        }
        long sinceNs = studio.now();

        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        cueAGuest();
        studio.cluster.ok(new Write.GrantFloor("final", "cy"));
        studio.run(1000);

        assertThat(studio.sourcesSince(sinceNs)).isEmpty();
    }

    private void cueAGuest() {
        studio.cluster.ok(new Write.GrantFloor("final", "guest", Write.ANY_GRANT, 3000));
    }

    @ParameterizedTest
    @ValueSource(longs = {SpeakerOptions.NO_GRANT, SpeakerOptions.NO_GRANT_NOR_MIX})
    void monitorsThatWaitForAStageLeaveTheCasterAPlace(long kind) {
        Declaration monitor = new Declaration(0, false, kind);
        for (int guest = 0; guest < 512; guest++) {
            String token = studio.cluster.token("guest " + guest, "final", Claims.Access.SPEAKER);
            studio.new Page('M', 1, monitor, token).on = false;
            studio.run(5);
        }

        studio.new Page('A', 1, MAIN);
        studio.run(1000);

        assertThat(studio.sourcesSince(0)).isEqualTo("A");
    }

    @Test
    void aSourceThatNamesAnEarlierGrantIsNeverHeard() {
        studio.new Page('A', 1, new Declaration(0, false, 1));
        studio.run(2000);

        assertThat(studio.sourcesSince(0)).isEmpty();
    }

    @Test
    void aSourceThatIsBoundLaterIsHeardOnlyUnderThatGrant() {
        studio.cluster.ok(new Write.RevokeFloor("final"));
        Studio.Page page = studio.new Page('A', 1, ONE_TURN);
        studio.run(1000);
        page.bindTo(1);
        long grant =
                studio.cluster.ok(new Write.GrantFloor("final", "cy")).floor().grant();
        studio.run(2000);
        assertThat(studio.sourcesSince(0)).isEmpty();

        page.bindTo(grant);
        studio.run(500);

        assertThat(studio.sourcesSince(0)).isEqualTo("A");
        assertThat(page.status().onAir()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 13, 27})
    void aBackupCoversBeforeAStrangerAndGivesTheAirBack(int phaseMs) {
        Studio.Page main = studio.new Page('M', 1, MAIN);
        studio.run(1000);
        studio.new Page('X', 0, Declaration.NONE);
        studio.run(phaseMs);
        studio.new Page('B', 2, BACKUP);
        studio.run(2000);
        long sinceNs = studio.now();

        main.on = false;
        studio.run(1000);
        main.on = true;
        studio.run(3000);

        assertThat(studio.sourcesSince(0)).isEqualTo("MB");
        assertThat(studio.sourcesSince(studio.now() - 500 * MS)).isEqualTo("M");
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(300);
    }

    @Test
    void aMainThatKeepsFailingLeavesTheAirToItsBackup() {
        Studio.Page main = studio.new Page('M', 1, MAIN);
        studio.new Page('B', 2, BACKUP);
        studio.run(3000);
        main.on = false;
        studio.run(500);
        long sinceNs = studio.now();

        for (int i = 0; i < 12; i++) {
            main.on = !main.on;
            studio.run(600);
        }

        assertThat(studio.sourcesSince(sinceNs)).isEqualTo("B");
        assertThat(studio.gapMsSince(sinceNs)).isLessThan(50);
    }

    @Test
    void aLateSourceIsToldSoAndIsForwardedUntilABackupComes() {
        Studio.Page main = studio.new Page('M', 1, MAIN);
        main.ageMs = 280;
        studio.run(3000);
        assertThat(studio.cluster.ok(new Read.ListSpeakers("final", "", 10)).air())
                .isEqualTo(Read.Air.LATE);
        assertThat(main.status().late()).isTrue();
        assertThat(main.status().onAir()).isFalse();
        assertThat(studio.gapMsSince(studio.now() - 2000 * MS)).isLessThan(50);

        Studio.Page backup = studio.new Page('B', 2, BACKUP);
        studio.run(4000);
        assertThat(studio.sourcesSince(studio.now() - 3500 * MS)).isEqualTo("B");

        backup.on = false;
        studio.run(1000);
        assertThat(studio.sourcesSince(studio.now() - 500 * MS)).isEqualTo("M");
    }
}
