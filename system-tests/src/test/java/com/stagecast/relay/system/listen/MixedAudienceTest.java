package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.edge.socket.SimSockets;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server's thirty phones report a long queue. Twice as many browsers sit beside them. */
class MixedAudienceTest {
    private static final int BROWSERS = 60;

    private final Show show = new Show(1, 1, 1);
    private long heard;

    @Test
    void browsersThatShareTheQueueAreThinnedTooAndNewcomersWait() {
        assertThat(shareHeardAt(400, 30)).isLessThan(0.5);
        assertThat(newcomerHears()).isFalse();
    }

    @Test
    void browsersThatAreOnlyFarAwayKeepEveryFrame() {
        assertThat(shareHeardAt(200, 30)).isGreaterThan(0.95);
        assertThat(newcomerHears()).isTrue();
    }

    @Test
    @KnownIssue("whether a newcomer is let in")
    void newcomersWaitEvenIfOnlyAFewPhonesCanReport() {
        shareHeardAt(400, 10);
        assertThat(newcomerHears()).as("whether a newcomer is let in").isFalse();
    }

    private double shareHeardAt(long browsersRoundTripMs, int phoneCount) {
        List<Phone> phones = show.seat(phoneCount, 20);
        SimSockets sockets = new SimSockets(show.cluster);
        String server = phones.getFirst().machine.seating().server();
        List<SimSockets.Line> browsers = new ArrayList<>();
        for (int n = 0; n < BROWSERS; n++) {
            browsers.add(sockets.listen(server, show.token("browser" + n), new SimSockets.Events() {
                @Override
                public void onText(SimSockets.Line from, JsonNode message) {}

                @Override
                public void onAudio(long sequence) {
                    heard++;
                }
            }));
        }
        show.run(3000);

        phones.forEach(phone -> phone.downlinkNs = 350 * Timing.MS);
        browsers.forEach(browser -> browser.roundTripNs = browsersRoundTripMs * Timing.MS);
        show.run(4000);
        heard = 0;
        show.run(3000);
        return heard / (150.0 * BROWSERS);
    }

    private boolean newcomerHears() {
        Phone newcomer = show.phone(show.token("ann"), ListenerOptions.DEFAULT, 20);
        show.run(2000);
        return newcomer.played > 0;
    }
}
