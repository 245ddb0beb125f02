package com.stagecast.relay.core.catalog;

import java.util.List;

/** The reactions of a room that was made with its own. They never change, so nodes count them by their place in this list. */
public record ReactionNames(long room, List<String> names) implements Entry {
    public static final int MOST = 16;
    /** Those of every other room. Stored totals go by their places too, so this list never changes either. */
    public static final List<String> DEFAULT = List.of("clap", "heart", "laugh", "like", "wow");
}
