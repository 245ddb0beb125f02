package com.stagecast.relay.media.voice.load;

/**
 * How one thread fares, or the worst of several.
 *
 * @param isFull whether a newcomer would harm those who are seated
 * @param isBusy whether work that can wait should
 * @param isOverworked whether it lacks the time for the listeners that it would inherit
 * @param lagNs how much later than usual its audio has lately left
 * @param cycle how many frames it bundles, or sheds from
 */
public record Strain(boolean isFull, boolean isBusy, boolean isOverworked, long lagNs, int cycle, Delivery delivery) {
    public static final Strain NONE = new Strain(false, false, false, 0, 1, Delivery.ON_TIME);

    /** How its audio reaches listeners, the best first. */
    public enum Delivery {
        ON_TIME,
        /** It was late a moment ago, and still sheds or repairs nothing. */
        RECOVERING,
        /** It waits in this server or in the network. */
        LATE
    }

    public Strain worst(Strain other) {
        return new Strain(
                isFull || other.isFull,
                isBusy || other.isBusy,
                isOverworked || other.isOverworked,
                Math.max(lagNs, other.lagNs),
                Math.max(cycle, other.cycle),
                delivery.compareTo(other.delivery) > 0 ? delivery : other.delivery);
    }
}
