package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpeakerTest {
    private final Stage stage = new Stage(5);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 8})
    @Slow
    void repairsBurstsOfLossThatHitBothLanesOfTheUplink(int burstDatagrams) {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.delayNs =
                (from, to) -> from.equals(ann.device.address()) || to.equals(ann.device.address()) ? 20 * MS : MS;
        stage.run(SECOND);
        int[] count = {0};
        stage.lost = (from, _) ->
                from.equals(ann.device.address()) && count[0]++ % (20 * burstDatagrams + 1) < burstDatagrams;
        stage.run(20 * SECOND);

        assertThat(stage.finish(ann)).hasSizeGreaterThan(1000).isEqualTo(ann.sent);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 20})
    void isHeardAtOnceAfterARestartEvenAtBrokersThatForgotHerAndHaveWrongClocks(int awaySeconds) {
        Stage.Caster before = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);
        before.device.kill();
        stage.cluster.fleet().kill(stage.broker(Lane.A));
        stage.cluster.fleet().start(stage.broker(Lane.A));
        stage.cluster.nodes(Role.BROKER).forEach(broker -> broker.process().stepWallClock(-3_600_000));
        stage.run(awaySeconds * SECOND);
        long backNs = stage.now();
        Stage.Caster after = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);

        List<Long> played = stage.finish(after);
        assertThat(played).isSorted().containsSubsequence(after.sent);
        assertThat(after.sent.getFirst() - backNs).isLessThan(100 * MS);
    }

    @Test
    void endsAnOldRunOfTheApplicationThatWakesAfterANewOneStarted() {
        Stage.Caster old = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(SECOND);
        old.device.pause();
        Stage.Caster current = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(8 * SECOND);
        old.device.resume();
        stage.run(4 * SECOND);

        assertThat(stage.finish(old, current))
                .isSorted()
                .doesNotHaveDuplicates()
                .containsSubsequence(current.sent);
        assertThat(old.ended).isEqualTo(Reason.REPLACED);
        assertThat(current.ended).isNull();
    }

    @Test
    void losesNothingWhenOneOfTwoTwinsDies() {
        Stage.Caster first = stage.ann(new SpeakerOptions(42, false));
        stage.run(SECOND);
        Stage.Caster second = stage.ann(new SpeakerOptions(42, false));
        stage.run(SECOND);
        first.device.kill();
        stage.run(SECOND);

        assertThat(stage.finish(second))
                .isSorted()
                .doesNotHaveDuplicates()
                .containsAll(first.sent)
                .containsAll(second.sent);
    }

    @Test
    void keepsAYieldingSourceWaitingUntilTheLiveOneDies() {
        Stage.Caster main = stage.ann(new SpeakerOptions(0, true));
        stage.run(SECOND);
        Stage.Caster backup = stage.ann(new SpeakerOptions(0, true));
        stage.run(2 * SECOND);
        assertThat(backup.sent).isEmpty();
        main.device.kill();
        stage.run(2 * SECOND);

        assertThat(stage.finish(backup))
                .containsAll(main.sent)
                .containsAll(backup.sent)
                .hasSizeGreaterThan(220);
        assertThat(stage.longestGapMs()).isLessThan(500);
    }

    @Test
    void aSourceWhoseEncoderDiesGivesWayAlthoughItsNodeLives() {
        Stage.Caster main = stage.ann(new SpeakerOptions(0, true));
        stage.run(SECOND);
        Stage.Caster backup = stage.ann(new SpeakerOptions(0, true));
        stage.run(2 * SECOND);
        main.talking = false;
        stage.run(2 * SECOND);

        assertThat(stage.finish(backup)).containsAll(main.sent).containsAll(backup.sent);
        assertThat(backup.sent).hasSizeGreaterThan(75);
        assertThat(stage.longestGapMs()).isLessThan(500);
    }

    @Test
    void aMutedApplicationKeepsAnEncoderOffTheAirUntilItIsOutOfTouch() {
        Stage.Caster app = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(SECOND);
        Stage.Caster encoder = stage.ann(new SpeakerOptions(0, true));
        app.talking = false;
        stage.run(5 * SECOND);
        assertThat(encoder.sent).isEmpty();

        app.device.kill();
        stage.run(500 * MS);

        assertThat(encoder.sent).isNotEmpty();
        assertThat(stage.finish(encoder)).containsAll(encoder.sent);
    }

    @Test
    void reachesAReplacementBrokerAfterHerTokenExpiredButCannotStartAfreshWithIt() {
        long nowMs = stage.cluster.wallMs();
        String token = stage.cluster.token(
                new Claims("ann", Stage.ROOM, Claims.Access.SPEAKER, nowMs - 100_000, nowMs - Claims.LEEWAY_MS + 2000));
        Stage.Caster ann = stage.new Caster(token, SpeakerOptions.DEFAULT);
        stage.run(4 * SECOND);
        stage.cluster.fleet().kill(stage.broker(Lane.A));
        Stage.Caster late = stage.new Caster(token, SpeakerOptions.DEFAULT);
        stage.run(5 * SECOND);

        assertThat(ann.lanes).isEqualTo(2);
        assertThat(late.ended).isEqualTo(Reason.TOKEN_EXPIRED);
        assertThat(stage.finish(ann)).isEqualTo(ann.sent);
    }

    /** An edge gives the browser its pass every two minutes at least, and an interruption may then last three. */
    @Test
    void anEdgesPassHasItsWholeLifeLeftWheneverItIsHandedOn() {
        long nowMs = stage.cluster.wallMs();
        String token = stage.cluster.token(new Claims("ann", Stage.ROOM, Claims.Access.SPEAKER, nowMs, nowMs + 1000));
        Stage.Caster edge = stage.new Caster(token, new SpeakerOptions(0, true));
        edge.talking = false;
        stage.run(50 * SECOND);
        byte[] pass = edge.machine.pass();
        edge.device.kill();
        stage.cluster.nodes(Role.BROKER).forEach(broker -> broker.process().stepWallClock(297_000));

        Stage.Caster next = stage.new Caster(token, new SpeakerOptions(0, true));
        next.machine.resume(pass);
        stage.run(2 * SECOND);

        assertThat(next.lanes).isEqualTo(2);
    }

    @Test
    void losesNoFrameWhenHerAddressChangesOrHerWallClockSteps() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        for (long stepMs : new long[] {3_600_000, -7_200_000, 50}) {
            stage.run(SECOND + 7 * MS);
            ann.device.moveTo(stage.cluster.freshAddress());
            ann.device.stepWallClock(stepMs);
        }
        stage.run(8 * SECOND);

        assertThat(stage.finish(ann)).isEqualTo(ann.sent);
        assertThat(stage.longestGapMs()).isLessThanOrEqualTo(21);
    }

    @Test
    void neverGetsAFrameFromBeforeASleepPlayedAfterIt() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(SECOND);
        stage.lost = (from, _) -> from.equals(ann.device.address());
        stage.run(60 * MS);
        ann.talking = false;
        ann.device.sleep(2 * SECOND);
        stage.run(2 * SECOND - MS);
        stage.lost = (_, _) -> false;
        stage.run(10 * MS);
        ann.talking = true;
        stage.run(SECOND);

        assertThat(stage.finish(ann)).endsWith(ann.sent.getLast());
        assertThat(stage.heard).allMatch(frame -> frame.playedNs() - frame.capturedNs() < 400 * MS);
    }

    @Test
    void saysWhySheCannotSpeak() {
        Stage.Caster listener = stage
        .new Caster(stage.cluster.token("ann", Stage.ROOM, Claims.Access.LISTENER), SpeakerOptions.DEFAULT);
        Stage.Caster lost =
                stage.new Caster(stage.cluster.token("ann", "nowhere", Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
        Stage.Caster waiting =
                stage.new Caster(stage.cluster.token("cy", Stage.ROOM, Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
        stage.run(5 * SECOND);
        stage.cluster.ok(new Write.EndRoom(Stage.ROOM));

        assertThat(stage.finish()).isEmpty();
        assertThat(List.of(listener.ended, lost.ended, waiting.ended))
                .containsExactly(Reason.WRONG_ROLE, Reason.NO_SUCH_ROOM, Reason.ROOM_ENDED);
    }
}
