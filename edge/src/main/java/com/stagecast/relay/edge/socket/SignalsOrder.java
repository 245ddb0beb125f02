package com.stagecast.relay.edge.socket;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.protocol.listen.Signals;
import java.util.List;

/** A listener's {@link Signals} and their answer, as a WebSocket's texts. */
final class SignalsOrder {
    static final String WORD = "!signals ";

    private SignalsOrder() {}

    /** Throws {@link IllegalArgumentException} unless it is well formed. A number that is left out is 0. */
    static Signals of(JsonNode order) {
        if (order.path("reactions").size() > Signals.MOST_IN_BATCH) {
            throw new IllegalArgumentException("too many reactions");
        }
        List<Signals.Count> reactions = order.path("reactions").properties().stream()
                .map(each -> new Signals.Count(each.getKey(), (int) whole(each.getValue(), Signals.MOST_IN_BATCH)))
                .toList();
        return new Signals(
                (int) whole(order.path("batch"), Integer.MAX_VALUE),
                reactions,
                (int) whole(order.path("turn"), Integer.MAX_VALUE),
                whole(order.path("ageMs"), Integer.MAX_VALUE),
                whole(order.path("raisedAtMs"), Long.MAX_VALUE),
                whole(order.path("confirmedAtMs"), Long.MAX_VALUE));
    }

    static ObjectNode answer(Signals.Answer answer) {
        return BrowserSocket.message("signals")
                .put("batch", answer.batch())
                .put("turn", answer.turn())
                .put("raisedAtMs", answer.raisedAtMs())
                .put("nowMs", answer.nowMs())
                .put("waitMs", answer.waitMs());
    }

    private static long whole(JsonNode number, long most) {
        if (!number.isMissingNode()
                && !(number.canConvertToLong() && number.asLong() >= 0 && number.asLong() <= most)) {
            throw new IllegalArgumentException("a number is out of range");
        }
        return number.asLong();
    }
}
