package com.stagecast.relay.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.CellInfo;
import com.stagecast.relay.control.ops.ClusterInfo.Health;
import com.stagecast.relay.control.ops.ClusterInfo.NodeInfo;
import com.stagecast.relay.control.ops.Upgrade;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.level.Fit;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class CellCheckTest {
    private static final CellCheck.Baseline BEFORE =
            new CellCheck.Baseline("west", CanaryState.HEARING, true, 100, 100, 0.02);
    private static final Vitals WELL = vitals(0, 0, 0);

    @Test
    void aSoundCellPassesBeforeAndAfter() {
        CellCheck check = check(west(), east(), server("w1", Health.UP, "new", 0, WELL));

        assertThat(check.faultsBefore()).isEmpty();
        assertThat(check.faultsAfter(BEFORE, "new")).isEmpty();
    }

    @Test
    void noUpgradeBeginsWhileAnotherCellIsDeafOrCouldNotTakeItsListeners() {
        assertThat(check(west(), cell("east", CanaryState.DEAF, 50, 100)).faultsBefore())
                .singleElement()
                .asString()
                .contains("east is in trouble");
        assertThat(check(west(), cell("east", CanaryState.HEARING, 50, 99)).faultsBefore())
                .singleElement()
                .asString()
                .contains("99 seats would be left for 100");
    }

    @Test
    void noUpgradeBeginsWhileASpeakerHasItsOnlyWayThroughTheCell() {
        assertThat(check(west(), east(), server("w1", Health.UP, "old", 0, vitals(1, 0, 0)))
                        .faultsBefore())
                .singleElement()
                .asString()
                .contains("on air through w1");
    }

    @Test
    void noUpgradeBeginsWhileARecorderOfAnyCellIsDownOrDeaf() {
        NodeInfo dead = node("rec", Role.RECORDER, "east", Health.DOWN, "");
        NodeInfo deaf = node("rec", Role.RECORDER, "east", Health.UP, "rec hears no bridge");

        assertThat(check(west(), east(), dead).faultsBefore()).containsExactly("the recorder rec is not up");
        assertThat(check(west(), east(), deaf).faultsBefore()).containsExactly("rec hears no bridge");
    }

    @Test
    void aCellOnOneLaneIsNeitherSafeToUpgradeNorBackWell() {
        CellCheck check = check(west(), east(), node("a", Role.BRIDGE, "west", Health.UP, "a gets no audio"));

        assertThat(check.faultsBefore()).containsExactly("a gets no audio");
        assertThat(check.faultsAfter(BEFORE, "")).containsExactly("a gets no audio");
    }

    @Test
    void norIsOneWhileAnotherIsOnOneLane() {
        CellCheck check = check(
                west(),
                east(),
                node("a", Role.BRIDGE, "east", Health.UP, "a gets no audio"),
                node("b", Role.BRIDGE, "east", Health.DOWN, ""));

        assertThat(check.faultsBefore())
                .containsExactly("a gets no audio", "b is not up, so east has one lane")
                .isEqualTo(check.faultsAfter(BEFORE, ""));
    }

    @Test
    void noUpgradeBeginsWhileAnotherCellsDirectoryLacksAMember() {
        assertThat(check(west(), east(), node("d", Role.DIRECTORY, "east", Health.DOWN, ""))
                        .faultsBefore())
                .containsExactly("the directory of east lacks its member d");
    }

    @Test
    void theNodesOfADrainedCellHoldUpNoUpgrade() {
        CellInfo drained = new CellInfo("east", Health.DOWN, CanaryState.NONE, 1, 100, 1, 0, 0, List.of());

        assertThat(check(west(), drained, node("b", Role.BRIDGE, "east", Health.DOWN, ""))
                        .faultsBefore())
                .isEmpty();
    }

    @Test
    void aCanaryThatHearsNothingFailsTheUpgradeUnlessTheShowIsOver() {
        CellInfo quiet = cell("west", CanaryState.QUIET, 50, 100);

        assertThat(check(cell("west", CanaryState.DEAF, 50, 100), east()).faultsAfter(BEFORE, ""))
                .containsExactly("its canary is deaf");
        assertThat(check(quiet, east()).faultsAfter(BEFORE, ""))
                .singleElement()
                .asString()
                .contains("hears none now");
        assertThat(check(quiet, cell("east", CanaryState.QUIET, 50, 100)).faultsAfter(BEFORE, ""))
                .isEmpty();
    }

    @Test
    void aCellThatHeardNobodyBeforeOrIsDeafNowDoesNotShowThatTheShowIsOver() {
        CellInfo quiet = cell("west", CanaryState.QUIET, 50, 100);
        CellInfo unused = cell("east", CanaryState.QUIET, 50, 100);
        CellCheck before = check(west(), unused);

        assertThat(check(quiet, unused).faultsAfter(before.baselineSince(before), ""))
                .containsExactly("its canary heard a speaker before, and hears none now");
        assertThat(check(quiet, cell("east", CanaryState.DEAF, 50, 100)).faultsAfter(BEFORE, ""))
                .containsExactly("its canary heard a speaker before, and hears none now");
    }

    @Test
    void aBuildWhoseJoinedServersNeverComeBackFailsTheUpgrade() {
        assertThat(check(cell("west", CanaryState.HEARING, 50, 60), east()).faultsAfter(BEFORE, ""))
                .containsExactly("it had 100 seats, and has 60");
    }

    @Test
    void listenersMayMoveToOtherCellsButNotVanish() {
        CellInfo empty = cell("west", CanaryState.HEARING, 0, 100);

        assertThat(check(empty, cell("east", CanaryState.HEARING, 95, 100)).faultsAfter(BEFORE, ""))
                .isEmpty();
        assertThat(check(empty, east()).faultsAfter(BEFORE, ""))
                .containsExactly("the cluster had 100 listeners, and has 50");
    }

    @Test
    void aNodeThatIsDownOrOnTheOldBuildFailsTheUpgradeAndAJoinedServerThatHasLeftDoesNot() {
        CellCheck check = check(
                west(),
                east(),
                server("w1", Health.UP, "new", 0, WELL),
                server("w2", Health.UP, "old", 0, WELL),
                server("w3", Health.DOWN, "", 0, WELL),
                server(Joined.nameOf(new byte[32]), Health.DOWN, "", 5000, WELL));

        assertThat(check.faultsAfter(BEFORE, ""))
                .containsExactly("w3 is not up", "its nodes run new (w1) and old (w2)");
    }

    @Test
    void onlyTheReportsSinceTheCellWasWellAgainCount() {
        CellCheck first = check(west(), east(), server("w1", Health.UP, "new", 0, vitals(0, 1000, 900)));

        assertThat(check(west(), east(), server("w1", Health.UP, "new", 0, vitals(0, 1100, 906)))
                        .faultInReportsSince(first, BEFORE))
                .isEmpty();
        assertThat(check(west(), east(), server("w1", Health.UP, "new", 0, vitals(0, 1100, 908)))
                        .faultInReportsSince(first, BEFORE))
                .get()
                .asString()
                .startsWith("8% of");
    }

    private static CellCheck check(CellInfo west, CellInfo east, NodeInfo... nodes) {
        return new CellCheck(
                new ClusterInfo(
                        1,
                        "",
                        1,
                        0,
                        0,
                        new Upgrade(1, 1, Upgrade.Step.NONE, List.of(), ""),
                        List.of(west, east),
                        List.of(),
                        List.of(nodes)),
                "west");
    }

    private static CellInfo west() {
        return cell("west", CanaryState.HEARING, 50, 100);
    }

    private static CellInfo east() {
        return cell("east", CanaryState.HEARING, 50, 100);
    }

    private static CellInfo cell(String name, CanaryState canary, int listeners, int seats) {
        return new CellInfo(name, Health.UP, canary, 1, 100, 0, listeners, seats, List.of());
    }

    private static NodeInfo server(String name, Health health, String build, long drainByMs, Vitals vitals) {
        return new NodeInfo(
                name,
                health,
                build,
                1,
                1,
                Fit.FITS,
                List.of(Role.VOICE),
                "west",
                Lane.A,
                false,
                "",
                name,
                "",
                100,
                0,
                vitals,
                drainByMs,
                vitals.onAir(),
                false,
                "");
    }

    private static NodeInfo node(String name, Role role, String cell, Health health, String trouble) {
        return new NodeInfo(
                name,
                health,
                "",
                1,
                1,
                Fit.FITS,
                List.of(role),
                cell,
                Lane.A,
                false,
                "",
                name,
                "",
                0,
                0,
                WELL,
                0,
                0,
                false,
                trouble);
    }

    private static Vitals vitals(int onAir, long reports, long poorReports) {
        return new Vitals(true, 0, 0, 0, onAir, 0, reports, poorReports, 0, CanaryState.NONE);
    }
}
