package com.stagecast.relay.control.ops;

import java.util.Map;

/** The running total of each of a room's reactions, in the room's order. */
public record RoomReactions(Map<String, Long> totals) {}
