package com.stagecast.relay.drill.programme;

import java.util.List;

/**
 * One rank of a room group: an audience, and the rooms that follow one another in front of it.
 *
 * @param firstListener the number of the first of its {@code listeners}, which are numbered in a row
 */
public record Venue(int rank, int firstListener, int listeners, List<RoomPlan> rooms) {
    /** The room that is open at a time; the last one after the end. */
    public RoomPlan roomAt(long timeNs) {
        for (RoomPlan room : rooms) {
            if (timeNs < room.closesNs()) {
                return room;
            }
        }
        return rooms.getLast();
    }
}
