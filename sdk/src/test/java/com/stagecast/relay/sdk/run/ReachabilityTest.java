package com.stagecast.relay.sdk.run;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import org.junit.jupiter.api.Test;

class ReachabilityTest {
    private static final Address LIVE = Address.ipv4(1, 1);
    private static final Address SILENT = Address.ipv4(2, 1);

    private final Reachability reachability = new Reachability();
    private long nowNs = -1_000_000 * MS;

    @Test
    void aServerThatDiesIsNoReasonForATunnel() {
        reachability.onAnswered(SILENT);

        askBoth(10_000, true);

        assertThat(reachability.isCutOff(SILENT, nowNs)).isFalse();
    }

    @Test
    void aServerThatHasNeverAnsweredIsCutOffAloneAfterThreeSeconds() {
        askBoth(2900, true);
        assertThat(reachability.isCutOff(SILENT, nowNs)).isFalse();

        askBoth(300, true);
        assertThat(reachability.isCutOff(SILENT, nowNs)).isTrue();
        assertThat(reachability.isCutOff(LIVE, nowNs)).isFalse();
    }

    @Test
    void aDoorsAnswersDoNotVouchForABroker() {
        reachability.onBroker(SILENT);

        askBoth(400, true);
        assertThat(reachability.isCutOff(SILENT, nowNs)).isFalse();

        askBoth(200, true);
        assertThat(reachability.isCutOff(SILENT, nowNs)).isTrue();
    }

    @Test
    void anotherBrokersAnswerDoesButOnlyOnItsOwnNetwork() {
        Address other = Address.ipv4(3, 1);
        reachability.onBroker(SILENT);
        reachability.onBroker(other);
        reachability.onAnswered(other);

        askBoth(2000, true);
        assertThat(reachability.isCutOff(SILENT, nowNs)).isFalse();

        reachability.onNewNetwork();
        askBoth(600, true);
        assertThat(reachability.isCutOff(SILENT, nowNs)).isTrue();
    }

    @Test
    void brokersThatAllFallSilentAreCutOffThoughADoorAnswers() {
        reachability.onBroker(SILENT);
        reachability.onAnswered(SILENT);

        askBoth(1400, true);
        assertThat(reachability.isCutOff(SILENT, nowNs)).isFalse();
        askBoth(400, true);

        assertThat(reachability.isCutOff(SILENT, nowNs)).isTrue();
        assertThat(reachability.isCutOff(LIVE, nowNs)).isFalse();
    }

    @Test
    void oneBrokerThatDiesIsNoReasonForATunnel() {
        reachability.onBroker(LIVE);
        reachability.onBroker(SILENT);
        reachability.onAnswered(SILENT);

        askBoth(10_000, true);

        assertThat(reachability.isCutOff(SILENT, nowNs)).isFalse();
    }

    @Test
    void anOldNetworksLackOfARouteIsForgotten() {
        reachability.onSent(LIVE, false);

        reachability.onNewNetwork();

        assertThat(reachability.hasRoute(LIVE)).isTrue();
    }

    @Test
    void afterAnOutageEachServerMustAnswerForItself() {
        reachability.onAnswered(SILENT);
        askBoth(2000, false);
        assertThat(reachability.isCutOff(LIVE, nowNs)).isTrue();

        askBoth(2000, true);
        assertThat(reachability.isCutOff(LIVE, nowNs)).isFalse();
        assertThat(reachability.isCutOff(SILENT, nowNs)).isTrue();
    }

    @Test
    void aPauseAfterOneUnansweredQuestionIsNoReasonForATunnel() {
        reachability.onAnswered(LIVE);
        reachability.onAsked(SILENT, nowNs);
        nowNs += 4000 * MS;

        askBoth(100, false);

        assertThat(reachability.isCutOff(LIVE, nowNs)).isFalse();
        assertThat(reachability.isCutOff(SILENT, nowNs)).isFalse();
    }

    @Test
    void askingOnlyADeadServerWhileWaitingForASeatIsNoReasonForATunnel() {
        reachability.onAnswered(SILENT);
        askBoth(100, true);

        for (int ping = 0; ping < 20; ping++) {
            nowNs += 100 * MS;
            reachability.onAsked(SILENT, nowNs);
        }

        assertThat(reachability.isCutOff(LIVE, nowNs)).isFalse();
        assertThat(reachability.isCutOff(SILENT, nowNs)).isFalse();
    }

    @Test
    void aNewNetworkThatBlocksUdpIsFoundOutInHalfASecond() {
        askBoth(1000, true);

        reachability.onNewNetwork();
        askBoth(600, false);

        assertThat(reachability.isCutOff(LIVE, nowNs)).isTrue();
    }

    /** A speaker's frames are not answered, so its brokers are nearly always awaited when a door tells it the time. */
    @Test
    void alsoWhenTheLastAnswerOnTheOldOneCameFromAThirdServer() {
        askBoth(100, false);
        reachability.onAnswered(Address.ipv4(3, 1));

        reachability.onNewNetwork();
        askBoth(600, false);

        assertThat(reachability.isCutOff(LIVE, nowNs)).isTrue();
    }

    private void askBoth(int durationMs, boolean oneAnswers) {
        for (int passedMs = 0; passedMs < durationMs; passedMs += 100) {
            reachability.onAsked(LIVE, nowNs);
            reachability.onAsked(SILENT, nowNs);
            if (oneAnswers) {
                reachability.onAnswered(LIVE);
            }
            nowNs += 100 * MS;
        }
    }
}
