package com.stagecast.relay.sdk.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;

class SuccessionTest {
    private final Succession succession = new Succession();

    @Test
    void playsNothingOfASpeakerOrABrokerThatItsPredecessorSawFenced() {
        Succession predecessor = new Succession();
        predecessor.admit(frame(7, 99, Lane.B, 5, 0));
        predecessor.admit(frame(7, 100, Lane.A, 3, 0));
        succession.inherit(predecessor.fences());

        assertThat(succession.admit(frame(6, 500, Lane.A, 3, 0))).isFalse();
        assertThat(succession.admit(frame(7, 100, Lane.A, 3, 0))).isFalse();
        assertThat(succession.admit(frame(7, 101, Lane.A, 2, 0))).isFalse();
        assertThat(succession.admit(frame(7, 102, Lane.B, 4, 0))).isFalse();
        assertThat(succession.admit(frame(7, 103, Lane.A, 3, 0))).isTrue();
    }

    @Test
    void playsNothingThatCanHaveBeenCapturedBeforeItBegan() {
        succession.begin(Timing.SECOND);

        assertThat(succession.admit(frame(1, 1, Lane.A, 1, Timing.SECOND + Timing.WALL_SKEW_NS - 1)))
                .isFalse();
        assertThat(succession.admit(frame(1, 2, Lane.A, 1, Timing.SECOND + Timing.WALL_SKEW_NS)))
                .isTrue();
    }

    @Test
    void aStageAndALoneHolderFenceEachOtherAndVoicesDoNot() {
        assertThat(succession.admit(voice(1, 3, 0), 8)).isTrue();
        assertThat(succession.admit(voice(2, 3, 0), 7)).isTrue();
        assertThat(succession.admit(frame(6, 1, Lane.A, 3, 0))).isFalse();
        assertThat(succession.admit(frame(9, 1, Lane.A, 3, 0))).isTrue();
        assertThat(succession.admit(voice(1, 3, 0), 8)).isFalse();
    }

    @Test
    void aBrokerThatOneVoiceShowsReplacedIsFencedForAll() {
        succession.admit(voice(1, 4, 0), 7);

        assertThat(succession.admit(voice(2, 3, 0), 7)).isFalse();
    }

    @Test
    void aMixIsNotPlayedBesideItsVoices() {
        succession.admit(voice(1, 3, 0), 7);

        assertThat(succession.admit(frame(7, 1, Lane.A, 3, 20 * Timing.MS))).isFalse();
        assertThat(succession.admit(frame(7, 2, Lane.A, 3, Timing.MAX_AGE_NS))).isTrue();
    }

    @Test
    void aRestoredListenerRepeatsNoVoiceAndKeepsTheStagesFence() {
        Succession predecessor = new Succession();
        predecessor.admit(voice(1, 3, 0), 7);
        succession.begin(Timing.SECOND);
        succession.inherit(predecessor.fences());

        assertThat(succession.admit(frame(6, 1, Lane.A, 3, 2 * Timing.SECOND))).isFalse();
        assertThat(succession.admit(voice(1, 3, 2 * Timing.SECOND), 7)).isTrue();
        assertThat(succession.admit(voice(2, 3, Timing.SECOND), 7)).isFalse();
    }

    private static Frame voice(long id, long epoch, long captureNs) {
        return frame(Track.grantOf(id), 1, Lane.A, epoch, captureNs);
    }

    private static Frame frame(long grant, long sequence, Lane lane, long epoch, long captureNs) {
        return new Frame(grant, sequence, false, 0, 20_000, captureNs, Frame.FULL_LIFE_US, lane, epoch, new byte[1]);
    }
}
