package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.listen.SpeakerState.CONNECTED;
import static com.stagecast.relay.protocol.listen.SpeakerState.LOST;
import static com.stagecast.relay.protocol.listen.SpeakerState.NONE;
import static com.stagecast.relay.protocol.listen.SpeakerState.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import org.junit.jupiter.api.Test;

/** What an application can learn of why it hears nothing. */
class SilenceTest {
    private final Show show = new Show(1, 2, 3);
    private final Phone phone = show.seat(1, 20).getFirst();

    @Test
    void aQuietSpeakerIsNoGapEvenWhileABrokerDies() {
        show.talking = false;
        show.run(5000);
        show.cluster.nodes(Role.BROKER).getFirst().process().kill();
        show.run(5000);

        assertThat(phone.speakers).containsExactly(CONNECTED);
        assertThat(phone.machine.stats().silentNs() / Timing.MS).isBetween(9980L, 10_020L);
        assertThat(longestGapMs()).isLessThan(100);
    }

    @Test
    void aLostSpeakerIsAGapWhileItLastsAndAfterwards() {
        show.casterProcess.kill();
        show.run(2500);
        assertThat(phone.machine.stats().speaker()).isEqualTo(LOST);
        show.run(7500);
        long sinceLastFrameMs = phone.machine.stats().silentNs() / Timing.MS;
        assertThat(sinceLastFrameMs).isBetween(9980L, 10_020L);
        assertThat(longestGapMs()).isBetween(9300L, sinceLastFrameMs);

        show.connectCaster("caster", SpeakerOptions.DEFAULT);
        show.run(3000);

        assertThat(phone.speakers).containsExactly(CONNECTED, LOST, CONNECTED);
        assertThat(longestGapMs()).isBetween(9300L, 10_500L);
    }

    @Test
    void aSpeakerWhoIsLostInASilenceIsChargedOnlyFromThen() {
        show.talking = false;
        show.run(10_000);
        show.casterProcess.kill();
        show.run(5000);

        assertThat(phone.speakers).containsExactly(CONNECTED, LOST);
        assertThat(longestGapMs()).isBetween(4300L, 5500L);
    }

    @Test
    void anEdgeWhoseEncoderHasStoppedIsALostSpeaker() {
        show.connectCaster("caster", new SpeakerOptions(0, true));
        show.run(2000);
        show.talking = false;
        show.run(2500);

        assertThat(phone.speakers).containsExactly(CONNECTED, LOST);
    }

    @Test
    void anEncodersTakeoverInMidSpeechIsAGap() {
        show.casterProcess.kill();
        show.run(220);
        show.connectCaster("caster", SpeakerOptions.DEFAULT);
        show.run(3000);

        assertThat(phone.speakers).containsExactly(CONNECTED);
        assertThat(longestGapMs()).isBetween(220L, 300L);
    }

    @Test
    void anEncodersTakeoverInALongSilenceIsNoGap() {
        show.talking = false;
        show.run(5000);
        show.connectCaster("caster", SpeakerOptions.DEFAULT);
        show.run(5000);
        show.talking = true;
        show.run(1000);

        assertThat(phone.machine.stats().silentNs()).isLessThan(100 * Timing.MS);
        assertThat(longestGapMs()).isLessThan(100);
    }

    @Test
    void aFreeFloorIsNoGap() {
        show.talking = false;
        show.cluster.ok(new Write.RevokeFloor(Show.ROOM));
        show.run(5000);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "caster"));
        show.run(5000);

        assertThat(phone.speakers).containsExactly(CONNECTED, NONE, CONNECTED);
        assertThat(longestGapMs()).isLessThan(100);
    }

    @Test
    void aListenerWhoIsCutOffCountsTheGapAndSaysNothingOfTheSpeaker() {
        phone.offline = true;
        show.run(5000);

        assertThat(phone.speakers).containsExactly(CONNECTED, UNKNOWN);
        assertThat(longestGapMs()).isBetween(4950L, 5050L);
    }

    @Test
    void aNewcomerIsToldAtOnce() {
        show.casterProcess.kill();
        show.run(3000);
        Phone late = show.phone(show.token("late"), ListenerOptions.DEFAULT, 20);
        show.run(1000);

        assertThat(late.speakers).containsExactly(LOST);
    }

    private long longestGapMs() {
        return phone.machine.stats().longestGapNs() / Timing.MS;
    }
}
