package com.stagecast.relay.media.stream;

/** The forms in which a subscriber needs a room's stage, as bits. They travel upstream with each subscription. */
public final class Forms {
    public static final int MIX = 1;
    public static final int TRACKS = 2;

    private Forms() {}
}
