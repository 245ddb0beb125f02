package com.stagecast.relay.sdk.listen;

import static com.stagecast.relay.sdk.listen.Failover.Grade.FAILING;
import static com.stagecast.relay.sdk.listen.Failover.Grade.FLAWED;
import static com.stagecast.relay.sdk.listen.Failover.Grade.WHOLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Failover.Grade;
import com.stagecast.relay.sdk.listen.Failover.State;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailoverTest implements Failover.Standby {
    private final Failover failover = new Failover(new Jam());
    private final List<Request> sent = new ArrayList<>();
    private long nowNs = 100 * Timing.SECOND;
    private boolean unasked;
    private boolean poor;
    private boolean playsOn;
    private boolean leaving;

    @Test
    void aWholeServerCostsNoRequest() {
        assertThat(after(5000, WHOLE, FAILING)).isEqualTo(State.TRUSTING);
        assertThat(after(100, FLAWED, FAILING)).isEqualTo(State.TRUSTING);
        assertThat(sent).isEmpty();
    }

    @Test
    void aStandbyThatPlaysUnaskedGetsTheSeatAfterATrialAndNoRequest() {
        unasked = true;
        assertThat(after(240, FAILING, WHOLE)).isEqualTo(State.COMPARING);
        assertThat(after(20, FAILING, WHOLE)).isEqualTo(State.MOVING);
        assertThat(sent).isEmpty();
    }

    @Test
    void aServerThatOnlyStalledKeepsItsListener() {
        unasked = true;
        after(200, FAILING, WHOLE);
        assertThat(after(1000, WHOLE, WHOLE)).isEqualTo(State.COMPARING);
        assertThat(after(1, WHOLE, FAILING)).isEqualTo(State.TRUSTING);
        assertThat(after(200, FAILING, WHOLE)).isEqualTo(State.COMPARING);
    }

    @Test
    void coverIsAskedForAtOnceAndThenLessAndLessOften() {
        failover.covers.describeLink(false, false);
        assertThat(after(1, FAILING, FAILING)).isEqualTo(State.ASKING);
        assertThat(sent).singleElement().isInstanceOf(Request.Cover.class);

        after(2000, FAILING, FAILING);
        assertThat(sent).hasSizeBetween(7, 9);
        sent.clear();
        after(3000, FAILING, FAILING);
        assertThat(sent).hasSize(5);
    }

    @Test
    void onALossyLinkCoverIsAskedForSteadilyForASecond() {
        failover.covers.describeLink(true, false);
        after(1000, FAILING, FAILING);
        assertThat(sent).hasSizeBetween(23, 26).containsOnly(new Request.Cover(Mark.NONE, 0));
        sent.clear();
        after(2000, FAILING, FAILING);
        assertThat(sent).hasSizeLessThan(10);
    }

    @Test
    void aCoverThatWasAskedForEndsWhenTheServerIsWhole() {
        after(10, FAILING, FAILING);
        after(50, FLAWED, WHOLE);
        assertThat(sent).noneMatch(Request.Rest.class::isInstance);

        after(100, WHOLE, WHOLE);
        assertThat(sent).containsOnlyOnce(new Request.Rest());

        sent.clear();
        playsOn = true;
        after(100, WHOLE, WHOLE);
        assertThat(sent).containsExactly(new Request.Rest());
    }

    @Test
    void aServerThatStillPlaysNowAndThenIsLeftLater() {
        assertThat(after(700, FLAWED, WHOLE)).isEqualTo(State.COMPARING);
        assertThat(after(60, FLAWED, WHOLE)).isEqualTo(State.MOVING);
    }

    @Test
    void aPoorStandbyIsMovedToLaterAndItsCoverIsRenewedMeanwhile() {
        poor = true;
        after(1, FAILING, FAILING);
        assertThat(after(700, FAILING, WHOLE)).isEqualTo(State.COMPARING);
        assertThat(sent).hasSize(3).allMatch(Request.Cover.class::isInstance);
        assertThat(after(60, FAILING, WHOLE)).isEqualTo(State.MOVING);
    }

    @Test
    void aListenerWhoIsToLeaveMovesAsSoonAsTheStandbyPlays() {
        leaving = true;
        assertThat(after(1000, WHOLE, FAILING)).isEqualTo(State.ASKING);
        assertThat(after(1, WHOLE, FLAWED)).isEqualTo(State.MOVING);
    }

    private State after(int ms, Grade server, Grade cover) {
        for (int i = 0; i < ms; i++) {
            nowNs += Timing.MS;
            failover.step(server, cover, leaving, this, new Mark(1, 1), nowNs);
        }
        return failover.state();
    }

    @Override
    public void cover(Mark after) {
        sent.add(new Request.Cover(after, 0));
    }

    @Override
    public void rest() {
        playsOn = false;
        sent.add(new Request.Rest());
    }

    @Override
    public boolean playsOn() {
        return playsOn;
    }

    @Override
    public long trialNs() {
        return Failover.TRIAL_NS;
    }

    @Override
    public boolean isUnasked() {
        return unasked;
    }

    @Override
    public boolean isPoor() {
        return poor;
    }
}
