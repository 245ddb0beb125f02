package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.listen.QualityReport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A browser's answer to a survey: the word, and then a {@link QualityReport}'s eight numbers. */
final class QualityOrder {
    private static final Pattern FORM = Pattern.compile("quality( [0-9]{1,9}){8}");

    private QualityOrder() {}

    /** Null for any other order. */
    static @Nullable QualityReport parse(String order) {
        return FORM.matcher(order).matches()
                ? QualityReport.of(Stream.of(order.split(" "))
                        .skip(1)
                        .mapToInt(Integer::parseInt)
                        .toArray())
                : null;
    }
}
