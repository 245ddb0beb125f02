package com.stagecast.relay.drill.rig;

/**
 * One client's link. Everything applies in both directions.
 *
 * @param jitterNs the most that is added at random to each one-way trip; it does not reorder
 * @param loss the share of datagrams lost
 * @param burstPackets the mean length of a run of losses
 * @param timedBursts whether a burst lasts 20 ms for each of those datagrams, whatever is sent meanwhile
 * @param reorder the share of datagrams that are held back so that later ones pass them
 * @param stallEveryNs the mean time between stalls, or 0 for none
 */
public record LinkModel(
        long rttNs,
        long jitterNs,
        double loss,
        double burstPackets,
        boolean timedBursts,
        double reorder,
        double duplicate,
        long stallEveryNs,
        long stallNs) {
    public static final LinkModel PERFECT = clean(0);

    public static LinkModel clean(long rttNs) {
        return new LinkModel(rttNs, 0, 0, 1, false, 0, 0, 0, 0);
    }
}
