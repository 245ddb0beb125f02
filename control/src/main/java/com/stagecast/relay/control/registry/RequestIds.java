package com.stagecast.relay.control.registry;

import com.stagecast.relay.core.token.Claims;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finite memory cannot tell every old request id from a new one, unless the id says when it was made. */
final class RequestIds {
    /** RFC 9562's version 7, whose first 48 bits are a Unix time in ms. */
    private static final Pattern DATED = Pattern.compile(
            "(?i)(\\p{XDigit}{8})-(\\p{XDigit}{4})-7\\p{XDigit}{3}-[89ab]\\p{XDigit}{3}-\\p{XDigit}{12}");

    private RequestIds() {}

    /** The earliest that it can have been made, by a clock as far off as a token's may be; or {@code Long.MAX_VALUE} if it has no date. */
    static long earliestUseMs(String requestId) {
        Matcher dated = DATED.matcher(requestId);
        return dated.matches()
                ? Long.parseLong(dated.group(1) + dated.group(2), 16) - Claims.LEEWAY_MS
                : Long.MAX_VALUE;
    }
}
