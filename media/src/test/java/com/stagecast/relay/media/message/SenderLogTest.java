package com.stagecast.relay.media.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SenderLogTest {
    private static final MessageSender BACKEND = MessageSender.backend(1);

    /** One node has every message. The other gets any of them and any of its manifests, late and out of order, and then asks. */
    @Test
    void aNodeEndsWithTheSendersRetainedValuesWhateverItHasMissed() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            SenderLog origin = new SenderLog(BACKEND, 0);
            SenderLog copy = new SenderLog(BACKEND, 0);
            Map<String, Long> truth = new HashMap<>();
            List<RoomItem> underWay = new ArrayList<>();
            long nowNs = 0;
            for (long number = 1; number <= 60; number++) {
                nowNs += random.nextLong(2 * Timing.SECOND);
                RoomMessage message =
                        message(number, nowNs, "t" + random.nextInt(5), random.nextInt(3), random.nextBoolean());
                if (message.retain()) {
                    truth.compute(message.topic(), (_, _) -> message.clears() ? null : message.number());
                }
                origin.add(message, nowNs);
                origin.expire(nowNs);
                underWay.addAll(List.of(message, origin.manifest(nowNs)));
                RoomItem item = underWay.get(Math.max(0, underWay.size() - 1 - random.nextInt(20)));
                if (item instanceof Manifest manifest) {
                    copy.onManifest(manifest, 0, nowNs);
                } else {
                    copy.add((RoomMessage) item, nowNs);
                }
                copy.expire(nowNs);
            }

            Manifest newest = origin.manifest(nowNs);
            copy.onManifest(newest, 0, nowNs);
            Wanted wanted = copy.wanted(newest, Lane.A, nowNs);
            for (long number : wanted == null ? List.<Long>of() : wanted.numbers()) {
                copy.add(origin.get(number), nowNs);
            }

            assertThat(retainedBy(copy)).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(truth.values());
            assertThat(copy.manifest(nowNs).retained()).as("seed %d", seed).isEqualTo(newest.retained());
        }
    }

    @Test
    void aBrokerThatHasJustStartedClearsNothingByWhatItLacks() {
        SenderLog server = new SenderLog(BACKEND, 0);
        server.add(message(1, 0, "score", 1, true), 0);
        SenderLog fresh = new SenderLog(BACKEND, 0);
        fresh.add(message(2, 0, "caption", 1, false), 0);

        server.onManifest(fresh.manifest(0), 0, 0);

        assertThat(retainedBy(server)).containsExactly(1L);
    }

    @Test
    void aSenderThatBreaksItsLimitIsKeptOnlyItsNewestTopics() {
        SenderLog log = new SenderLog(BACKEND, 0);
        for (int number = 1; number <= 100; number++) {
            log.add(message(number, 0, "t" + number, 1, true), 0);
        }

        log.expire(RoomMessage.LIFE_NS);

        assertThat(log.messages())
                .hasSize(Manifest.MAX_LISTED)
                .allMatch(each -> each.number() > 100 - Manifest.MAX_LISTED);
    }

    private static RoomMessage message(long number, long sentNs, String topic, int bytes, boolean retain) {
        return new RoomMessage(BACKEND, number, sentNs, RoomMessage.NO_CAPTURE, topic, new byte[bytes], retain);
    }

    private static List<Long> retainedBy(SenderLog log) {
        return log.messages().stream()
                .filter(log::retains)
                .map(RoomMessage::number)
                .toList();
    }
}
