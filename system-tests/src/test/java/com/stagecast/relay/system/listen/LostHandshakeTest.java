package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last of a crowd to hear are the phones that lose a datagram of their handshake. */
class LostHandshakeTest {
    private static final long RTT_MS = 100;

    private final Show show = new Show(Scale.of(1, 2, 10), 1);
    private long doorsDelayMs;

    @Test
    void aDoorThatWasSlowToAnswerDoesNotDelayTheRepeatOfALostHello() {
        doorsDelayMs = 200;

        assertThat(firstFrameMs(Datagram.HELLO) - firstFrameMs()).isLessThan(5 * RTT_MS / 2);
    }

    @Test
    void oneSlowDoorDoesNotDelayTheQuestionToTheNext() {
        Phone phone = show.phone(show.token("fan"), ListenerOptions.DEFAULT, RTT_MS);
        phone.downlinkNs = 800 * MS;
        List<Long> askedNs = new ArrayList<>();
        long slowAnswerNs = show.world.nowNs() + 850 * MS;
        show.loses = (from, _, datagram) -> {
            if (!from.equals(phone.process.address()) || show.world.nowNs() < slowAnswerNs) {
                return false;
            } else if (datagram[0] == Datagram.LOCATE) {
                askedNs.add(show.world.nowNs());
            }
            return true;
        };
        show.world.runUntil(() -> askedNs.size() == 2, 10 * SECOND);

        assertThat(askedNs.getLast() - askedNs.getFirst()).isLessThan(400 * MS);
    }

    @Test
    void audioThatComesWithoutAWelcomeHasItRepeated() {
        // Its hello has been repeated often enough to have slowed down.
        assertThat(firstFrameMs(Datagram.HELLO, Datagram.HELLO, Datagram.SEALED)
                        - firstFrameMs(Datagram.HELLO, Datagram.HELLO))
                .isLessThan(5 * RTT_MS / 2);
    }

    /** Counted from its first hello. Its link loses datagrams of these types, one each and in this order. */
    private long firstFrameMs(int... lostTypes) {
        List<Integer> toLose = new ArrayList<>();
        for (int type : lostTypes) {
            toLose.add(type);
        }
        Phone phone = show.phone(show.token("fan" + show.phones.size()), ListenerOptions.DEFAULT, RTT_MS);
        phone.downlinkNs += doorsDelayMs * MS;
        show.world.after((RTT_MS / 2 + doorsDelayMs) * MS, () -> phone.downlinkNs = phone.uplinkNs);
        long[] helloNs = {0};
        show.loses = (from, to, datagram) -> {
            if (!List.of(from, to).contains(phone.process.address())) {
                return false;
            }
            helloNs[0] = datagram[0] == Datagram.HELLO ? show.world.nowNs() : helloNs[0];
            return !toLose.isEmpty() && toLose.getFirst() == datagram[0] && toLose.removeFirst() != null;
        };
        show.world.runUntil(() -> helloNs[0] != 0, SECOND);
        long tookMs = phone.awaitFirstFrameMs();
        assertThat(toLose).isEmpty();
        return tookMs;
    }
}
