package com.stagecast.relay.edge.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Datagram;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class SessionWatchTest {
    private final SessionWatch watch = new SessionWatch();

    @Test
    void repeatedRefusalsAndRoutesProveNothingButAnswersThatGoOnDo() {
        for (int attempt = 0; attempt < 3; attempt++) {
            watch.onAsked(Unpooled.EMPTY_BUFFER);
            watch.onAsked(of(Datagram.HELLO));
            assertThat(watch.isFirstProof(of(Datagram.ROUTE))).isFalse();
            for (int repeat = 0; repeat < SessionWatch.MOST_ANSWERS_TO_A_HELLO; repeat++) {
                assertThat(watch.isFirstProof(of(Datagram.SEALED))).isFalse();
            }
        }
        watch.onAsked(of(Datagram.SEALED));

        assertThat(watch.isFirstProof(of(Datagram.SEALED))).isTrue();
    }

    @Test
    void audioProvesASessionOnce() {
        assertThat(watch.isFirstProof(of(Datagram.AUDIO))).isTrue();
        assertThat(watch.isFirstProof(of(Datagram.AUDIO))).isFalse();
    }

    private static ByteBuf of(int type) {
        return Unpooled.wrappedBuffer(new byte[] {(byte) type});
    }
}
