package com.stagecast.relay.core.level;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** What a node says of its build. The layout never changes, so that any two builds can tell each other. */
public record NodeBuild(String version, Levels levels, Fit fit) {
    public static final NodeBuild UNKNOWN = new NodeBuild("", Levels.UNKNOWN, Fit.UNKNOWN);

    private static final int MAX_VERSION_LENGTH = 64;

    public Writer write(Writer out) {
        return levels.write(out.text(version)).choice(fit);
    }

    public static NodeBuild read(Reader in) {
        String version = in.text();
        if (version.length() > MAX_VERSION_LENGTH) {
            throw new MalformedException("a build's version is too long");
        }
        return new NodeBuild(version, Levels.read(in), in.choice(Fit.values()));
    }
}
