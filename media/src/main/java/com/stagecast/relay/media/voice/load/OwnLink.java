package com.stagecast.relay.media.voice.load;

/**
 * What a server's listeners show of its own link. Each slow listener is thinned by itself, so this decides only what concerns the whole
 * server: whether it is gray, whether it takes newcomers, and what an edge's listeners are sent, who cannot report.
 *
 * @param warns whether it is suspect, or two in nine have a queue. Servers thus hear of a queue that they share before any turns gray
 * @param isSuspect whether most are slow, or have the start of a queue
 * @param queueNs how long audio waits, if it does so for most, or else 0
 * @param isRushed whether a sixth have just joined again, and some have the start of a queue. They are not thinned for that of their own joins
 * @param isFull whether nearly every native listener is strained. A few who are not show that the trouble is further on
 * @param isFullForAll whether an edge's listeners are too, as far as there are any
 * @param step the one of the {@link Steps} that thins as much as the native listeners are on average
 * @param listeners how many have reported, and are still heard
 */
public record OwnLink(
        boolean warns,
        boolean isSuspect,
        long queueNs,
        boolean isRushed,
        boolean isFull,
        boolean isFullForAll,
        int step,
        int listeners) {
    public static final OwnLink CALM = new OwnLink(false, false, 0, false, false, false, 0, 0);

    /** Whether most of the listeners are slow, and do not get every frame. */
    public boolean isThinned() {
        return isSuspect && step > Steps.MOST_FRAMES;
    }
}
