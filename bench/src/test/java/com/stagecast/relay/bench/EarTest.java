package com.stagecast.relay.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.RealTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

@RealTime
class EarTest {
    private static final int ROOM = 3;

    private final Tally tally = new Tally();
    private final Ear ear = new Ear(tally, ROOM);
    private final long nowNs = System.nanoTime();

    @BeforeEach
    void openTheWindow() {
        tally.fromNs = nowNs - 1000;
        tally.untilNs = nowNs;
    }

    @Test
    void aChangeToAnyByteIsWrong() {
        for (int at = 0; at < Payload.BYTES; at++) {
            byte[] payload = Payload.of(ROOM, at, nowNs - 1);
            payload[at] ^= 1;
            ear.onPayload(payload);
        }

        assertThat(tally.wrong).isEqualTo(Payload.BYTES);
        assertThat(ear.played()).isZero();
    }

    @Test
    void aCopyAnEarlierFrameAndAnotherRoomsAreWrong() {
        ear.onPayload(Payload.of(ROOM, 5, nowNs - 1));
        ear.onPayload(Payload.of(ROOM, 5, nowNs - 1));
        ear.onPayload(Payload.of(ROOM, 4, nowNs - 1));
        ear.onPayload(Payload.of(ROOM + 1, 6, nowNs - 1));

        assertThat(tally.wrong).isEqualTo(3);
        assertThat(ear.played()).isEqualTo(1);
    }

    @Test
    void onlyTheWindowsFramesFromTheMeasuredServerAreItsDeliveries() {
        ear.onCalling(true);
        ear.onPayload(Payload.of(ROOM, 1, nowNs - 1001));
        ear.onPayload(Payload.of(ROOM, 2, nowNs - 1000));
        ear.onCalling(false);
        ear.onPayload(Payload.of(ROOM, 3, nowNs - 1));
        ear.onPayload(Payload.of(ROOM, 4, nowNs));

        assertThat(ear.played()).isEqualTo(2);
        assertThat(tally.latencyUs.getTotalCount()).isEqualTo(1);
    }
}
