package com.stagecast.relay.drill.rig;

import com.stagecast.relay.core.catalog.Tier;

/** What a drill's room is created with. The region may be empty. */
public record RoomSettings(boolean fastHandoff, String region, Tier tier) {
    public static final RoomSettings DEFAULT = new RoomSettings(false, "", Tier.STANDARD);
}
