package com.stagecast.relay.protocol.listen;

/** Switches between the alternatives that the journal compares. */
@SuppressWarnings("NonFinalStaticField")
public final class Variant {
    public static long holdMs = 120;
    public static boolean resends = true;
    public static boolean alwaysRepeats;
    public static boolean neverRepeats;
    public static boolean twoFeeds;
    public static boolean standbyTakesOver;
    public static int frames;

    private Variant() {}
}
