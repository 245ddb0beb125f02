package com.stagecast.relay.edge.socket;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import java.util.Base64;
import java.util.Locale;

/** A speaker's message to its room, under the speaker's own number. */
record MessageOrder(long grant, long number, OutgoingMessage message) {
    static final String WORD = "!message ";

    /** Throws {@link IllegalArgumentException} unless it is well formed. */
    static MessageOrder of(JsonNode order) {
        JsonNode number = order.required("number");
        JsonNode captureMs = order.path("captureMs");
        if (!number.isIntegralNumber()
                || !number.canConvertToLong()
                || number.asLong() < 1
                || number.asLong() >= RoomMessage.MAX_NUMBER
                || !order.required("topic").isTextual()
                || !order.required("data").isTextual()
                || !(captureMs.isNumber() || captureMs.isMissingNode())) {
            throw new IllegalArgumentException("not a message");
        }
        return new MessageOrder(
                order.required("grant").asLong(),
                number.asLong(),
                new OutgoingMessage(
                        order.path("topic").asText(),
                        Base64.getDecoder().decode(order.path("data").asText()),
                        captureMs.isNumber() ? Long.valueOf((long) (captureMs.asDouble() * 1e6)) : null,
                        order.path("retain").asBoolean()));
    }

    ObjectNode answer(SendResult result) {
        return BrowserSocket.message("sent")
                .put("grant", grant)
                .put("number", number)
                .put("result", result.name().toLowerCase(Locale.ROOT));
    }
}
