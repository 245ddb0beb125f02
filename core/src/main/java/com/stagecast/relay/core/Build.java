package com.stagecast.relay.core;

import java.util.Objects;

/** Which build this is. */
public final class Build {
    /** The release's number and a digest of its sources, which the launcher has Maven write into every jar. */
    public static final String VERSION =
            Objects.requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "unpackaged");

    private Build() {}
}
