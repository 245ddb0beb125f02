package com.stagecast.relay.edge.socket;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.protocol.listen.ReactionTotals;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.List;

/** A room's messages, manifests and values as a WebSocket's texts. Their times are dated as {@link Bundle} dates frames. */
final class ItemTexts {
    private ItemTexts() {}

    static byte[] framed(List<RoomItem> items) {
        if (items.isEmpty()) {
            return SocketOutput.NOTHING;
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        items.forEach(item -> out.writeBytes(framed(item)));
        return out.toByteArray();
    }

    static byte[] framed(RoomItem item) {
        ObjectNode text = switch (item) {
            case RoomMessage message -> of(message);
            case Manifest manifest -> of(manifest);
            case RoomValue value -> of(value);
        };
        return Framing.text(text.toString());
    }

    private static ObjectNode of(RoomMessage message) {
        ObjectNode text = BrowserSocket.message("message")
                .put("sender", idOf(message.sender()))
                .put("number", message.number())
                .put("sentMs", datedMs(message.sentNs()))
                .put("topic", message.topic())
                .put("data", Base64.getEncoder().encodeToString(message.data()))
                .put("retain", message.retain());
        return message.hasCapture() ? text.put("captureMs", datedMs(message.captureNs())) : text;
    }

    private static ObjectNode of(Manifest manifest) {
        ObjectNode text = BrowserSocket.message("manifest")
                .put("sender", idOf(manifest.sender()))
                .put("first", manifest.first())
                .put("last", manifest.last());
        manifest.retained().forEach(text.putArray("retained")::add);
        long untilNs = manifest.vouchedUntilNs();
        return manifest.sender().isBackend()
                ? text
                : text.put("participant", manifest.sender().participant())
                        .put("floorGrant", manifest.floorGrant())
                        .put("untilMs", datedMs(untilNs == Manifest.UNVOUCHED ? Long.MIN_VALUE / 2 : untilNs));
    }

    private static ObjectNode of(RoomValue value) {
        if (value.interest() == Interests.LISTENER_COUNT) {
            return BrowserSocket.message("listeners").put("count", value.listeners());
        }
        ObjectNode text = BrowserSocket.message("reactions");
        ReactionTotals.read(new Reader(value.data())).byName().forEach(text.putObject("totals")::put);
        return text;
    }

    private static String idOf(MessageSender sender) {
        return sender.grant() + "." + Long.toUnsignedString(sender.source());
    }

    private static long datedMs(long timeNs) {
        return Math.floorDiv(timeNs - Timing.WALL_SKEW_NS, Timing.MS);
    }
}
