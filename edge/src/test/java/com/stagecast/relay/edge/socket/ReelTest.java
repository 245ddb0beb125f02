package com.stagecast.relay.edge.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.TwinProgress;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReelTest {
    private final Reel reel = new Reel();

    @Test
    void aBundleIsOneMessageForEachFrameOnBothSidesOfTheShortLength() {
        for (int bytes : new int[] {1, 97, 98, Frame.MAX_PAYLOAD_BYTES}) {
            reel.add(frame(bytes, Frame.FULL_LIFE_US), 0);
        }
        assertThat(payloadSizes(reel.from(0, false, 0))).containsExactly(1, 97, 98, Frame.MAX_PAYLOAD_BYTES);
        assertThat(payloadSizes(reel.from(3, false, 0))).containsExactly(Frame.MAX_PAYLOAD_BYTES);
    }

    @Test
    void aFrameThatExpiresDuringAPassIsNotSentToTheRest() {
        reel.add(frame(1, 100_000), 0);
        reel.add(frame(2, Frame.FULL_LIFE_US), 0);
        assertThat(payloadSizes(reel.from(0, false, 99 * Timing.MS))).containsExactly(1, 2);
        assertThat(payloadSizes(reel.from(0, false, 100 * Timing.MS))).containsExactly(2);
    }

    @Test
    void onlyATwinsFrameCarriesItsPlaceAndOnlyToAClientThatAsks() {
        reel.add(frame(1, Frame.FULL_LIFE_US), 0);
        reel.add(new Frame(1, 2, false, TwinProgress.START_US, 20_000, 0, Lane.A, 1, new byte[1]), 0);

        assertThat(payloadSizes(reel.from(0, false, 0))).containsExactly(1, 1);
        assertThat(payloadSizes(reel.from(0, true, 0))).containsExactly(1, Long.BYTES + 1);
    }

    private static Frame frame(int bytes, int lifeUs) {
        return new Frame(1, bytes, false, 0, 20_000, 0, lifeUs, Lane.A, 1, new byte[bytes]);
    }

    private static List<Integer> payloadSizes(Reel.Bundle bundle) {
        EmbeddedChannel client = new EmbeddedChannel(new WebSocket13FrameDecoder(false, false, 2000));
        client.writeInbound(Unpooled.wrappedBuffer(bundle.bytes()));
        return client.inboundMessages().stream()
                .map(message -> ((BinaryWebSocketFrame) message).content().readableBytes() - Reel.HEADER_BYTES)
                .toList();
    }
}
