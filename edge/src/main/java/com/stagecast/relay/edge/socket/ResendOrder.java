package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.Wanted;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A listener's request for a sender's manifest, and for those of its messages that it lacks. */
final class ResendOrder {
    private static final Pattern FORM =
            Pattern.compile("resend \\d{1,18}\\.\\d{1,20}( \\d{1,16}){0," + Wanted.MOST + "}");

    private ResendOrder() {}

    /** Null for any other order. */
    static @Nullable Wanted parse(String order) {
        if (!FORM.matcher(order).matches()) {
            return null;
        }
        List<String> words = List.of(order.split("[ .]"));
        try {
            return new Wanted(
                    new MessageSender(Long.parseLong(words.get(1)), Long.parseUnsignedLong(words.get(2)), ""),
                    words.stream().skip(3).map(Long::valueOf).toList());
        } catch (NumberFormatException tooLarge) {
            return null;
        }
    }
}
