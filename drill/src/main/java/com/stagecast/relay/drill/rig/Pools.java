package com.stagecast.relay.drill.rig;

/**
 * What a scenario says of its brokers and bridges. A count of 0 is worked out from the rooms.
 *
 * @param brokersPerLane not counting the spares
 * @param bridgesPerLane in each cell
 * @param bothLanesInEachRegion whether each region has brokers and a spare in both lanes, as the manual asks for four regions or
 *     more. Otherwise brokers are dealt round the regions one by one, and each lane has one spare
 */
public record Pools(int brokersPerLane, int bridgesPerLane, boolean bothLanesInEachRegion) {
    public static final Pools DEFAULT = new Pools(0, 0, false);
}
