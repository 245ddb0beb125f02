package com.stagecast.relay.media.voice.load;

/**
 * What each of a server's threads needs to know of the whole, in order to set its own pace.
 *
 * @param readDelayNs how long what the bridges send waits before it is read
 * @param growth by what factor the loss of the worst machine would multiply the listeners
 * @param isSlowMachine see {@link Lateness#isHigh}
 * @param hasHelp whether its listeners' standbys have time, so that any trouble is this server's own
 * @param mayShed whether frames may be left out for this server's own trouble, since no healthy seats can take its listeners
 * @param leastFrames the smallest bundle that its {@link PacketBudget} allows
 */
public record Outlook(
        long readDelayNs,
        OwnLink link,
        double growth,
        boolean isSlowMachine,
        boolean hasHelp,
        boolean mayShed,
        int leastFrames) {
    public static final Outlook CALM = new Outlook(0, OwnLink.CALM, 1, false, false, true, 1);
}
