package com.stagecast.relay.media.voice.load;

/**
 * What each of a server's threads needs to know of the whole, in order to set its own pace.
 *
 * @param readDelayNs how long what the bridges send waits before it is read
 * @param queueNs how long audio waits in the network, for most of the listeners who can tell
 * @param queueOfAllNs the same, for most of all who are seated
 * @param growth by what factor the loss of the worst machine would multiply the listeners
 * @param mayShed whether a queue in the network is a reason to start shedding, and not only to bundle
 * @param wasGray whether listeners who have gone may have gone because this server's own link is slow
 * @param isDeserted whether most who are seated have fallen silent
 */
public record Outlook(
        long readDelayNs,
        long queueNs,
        long queueOfAllNs,
        double growth,
        boolean mayShed,
        boolean wasGray,
        boolean isDeserted) {
    public static final Outlook CALM = new Outlook(0, 0, 0, 1, true, false, false);
}
