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
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BundleTest {
    @Test
    void aBundleIsOneMessageForEachFrameOnBothSidesOfTheShortLength() {
        Bundle bundle = bundle(false, frame(1), frame(97), frame(98), frame(Frame.MAX_PAYLOAD_BYTES));

        assertThat(payloadSizes(bundle.bytes(0))).containsExactly(1, 97, 98, Frame.MAX_PAYLOAD_BYTES);
    }

    @Test
    void aFrameThatExpiresDuringAPassIsNotSentToTheRest() {
        Bundle bundle = bundle(false, new Frame(1, 1, false, 0, 20_000, 0, 100_000, Lane.A, 1, new byte[1]), frame(2));

        assertThat(payloadSizes(bundle.bytes(99 * Timing.MS))).containsExactly(1, 2);
        assertThat(payloadSizes(bundle.bytes(100 * Timing.MS))).containsExactly(2);
    }

    @Test
    void onlyATwinsFrameCarriesItsPlaceAndOnlyToAClientThatAsks() {
        Frame twins = new Frame(1, 2, false, TwinProgress.START_US, 20_000, 0, Lane.A, 1, new byte[1]);

        assertThat(payloadSizes(bundle(false, frame(1), twins).bytes(0))).containsExactly(1, 1);
        assertThat(payloadSizes(bundle(true, frame(1), twins).bytes(0))).containsExactly(1, Long.BYTES + 1);
    }

    private static Bundle bundle(boolean withPlaces, Frame... frames) {
        return new Bundle(new ArrayList<>(List.of(frames)), withPlaces);
    }

    private static Frame frame(int bytes) {
        return new Frame(1, bytes, false, 0, 20_000, 0, Lane.A, 1, new byte[bytes]);
    }

    private static List<Integer> payloadSizes(byte[] messages) {
        EmbeddedChannel client = new EmbeddedChannel(new WebSocket13FrameDecoder(false, false, 2000));
        client.writeInbound(Unpooled.wrappedBuffer(messages));
        return client.inboundMessages().stream()
                .map(message -> ((BinaryWebSocketFrame) message).content().readableBytes() - Bundle.HEADER_BYTES)
                .toList();
    }
}
