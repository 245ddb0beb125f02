package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A room's running total of each of its reactions, in the room's order, as listeners are told them.
 *
 * @param byName which the caller must not change
 */
public record ReactionTotals(Map<String, Long> byName) {
    public static final ReactionTotals NONE = new ReactionTotals(Collections.emptyMap());

    /** The higher total of each name. The two lanes count apart, and either may be behind. */
    public ReactionTotals max(ReactionTotals other) {
        Map<String, Long> higher = new LinkedHashMap<>(byName);
        other.byName.forEach((name, total) -> higher.merge(name, total, Math::max));
        return new ReactionTotals(Collections.unmodifiableMap(higher));
    }

    public Writer write(Writer out) {
        return out.list(byName.entrySet(), (to, each) -> to.text(each.getKey()).varint(each.getValue()));
    }

    public static ReactionTotals read(Reader in) {
        Map<String, Long> byName = new LinkedHashMap<>();
        for (int left = in.count(); left > 0; left--) {
            byName.put(in.text(), in.varint());
        }
        return new ReactionTotals(Collections.unmodifiableMap(byName));
    }
}
