package com.stagecast.relay.core.source;

import java.util.Comparator;

/** A speaker's source that does not yield. It has replaced every other such source whose base is lower. */
public record Application(long source, long base) {
    public static final Application NONE = new Application(0, 0);

    static final Comparator<Application> ORDER =
            Comparator.comparingLong(Application::base).thenComparingLong(Application::source);
}
