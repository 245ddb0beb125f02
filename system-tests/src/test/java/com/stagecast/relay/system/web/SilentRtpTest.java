package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** What is said of an RTP encoder that holds the floor, and whose packets stop coming. */
class SilentRtpTest {
    @Test
    void isNotOnAirUntilTheyComeAgain() throws IOException {
        Studio studio = new Studio(1);
        Studio.Encoder encoder = studio.new Encoder('A', 1, 1);
        studio.run(1000);

        encoder.on = false;
        studio.run(800);
        assertThat(encoder.registration.status().onAir()).as("in a pause").isTrue();
        studio.run(400);
        assertThat(encoder.registration.status().onAir()).as("after that").isFalse();

        encoder.on = true;
        studio.run(50);
        assertThat(encoder.registration.status().onAir()).as("once it is back").isTrue();
    }
}
