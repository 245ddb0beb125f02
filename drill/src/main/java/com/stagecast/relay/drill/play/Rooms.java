package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.fault.Audience;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.programme.Venue;
import com.stagecast.relay.drill.scenario.Seeds;
import com.stagecast.relay.drill.scenario.TimedFault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The rooms that this host directs. It belongs to the director. */
final class Rooms implements Audience {
    private static final int MANY = 100;

    private final Stage stage;
    private final ControlClient control;
    private final List<Crew> crews;
    private final Map<Integer, Chair> chairsOfLargest = new HashMap<>();
    private final Consumer<String> progress;
    private int firstRooms;
    private int firstRoomsOpen;

    Rooms(Stage stage, ControlClient control, List<Crew> crews, Consumer<String> progress) {
        this.progress = progress;
        this.stage = stage;
        this.control = control;
        this.crews = crews;
    }

    void start() {
        List<Crew> shared = Crew.forAudiences(crews);
        int dealt = 0;
        for (Venue venue : stage.programme.venues()) {
            if (directs(venue)) {
                Crew crew = venue.rank() == 0 ? crews.getLast() : shared.get(dealt++ % shared.size());
                for (RoomPlan room : venue.rooms()) {
                    firstRooms += room.opensNs() == 0 ? 1 : 0;
                    long leadNs = room.opensNs() == 0
                            ? Player.openingNs(stage.scenario, stage.rig.isRealTime())
                            : Player.ROOM_LEAD_NS;
                    stage.at(room.opensNs() - leadNs, () -> control.inTurn(() -> open(venue, room, crew)));
                }
            }
        }
    }

    /** The chair of a group's largest open room, if this host has it. */
    Optional<Chair> chair(String group) {
        return Optional.ofNullable(chairsOfLargest.get(largestOpen(group).number()));
    }

    @Override
    public String room(String group) {
        return largestOpen(group).name();
    }

    @Override
    public Map<String, Integer> listenersByServer(String group) {
        return stage.census.byServer(group);
    }

    /**
     * One host cannot speak in thousands of rooms, so all but the largest of a group go with their first listener. Those
     * with none are spread as the listeners are.
     */
    private boolean directs(Venue venue) {
        if (venue.rank() == 0) {
            return stage.share.directs();
        }
        long anyListener =
                Math.floorMod(Seeds.mix(venue.rooms().getFirst().number()), Math.max(1, stage.programme.listeners()));
        return stage.share.plays(venue.listeners() == 0 ? anyListener : venue.firstListener());
    }

    private RoomPlan largestOpen(String group) {
        return stage.programme.largest(group).roomAt(stage.nowNs());
    }

    private void open(Venue venue, RoomPlan room, Crew crew) {
        boolean forced = venue.rank() == 0 && stage.scenario.faults().stream().anyMatch(TimedFault::forcesHandoff);
        Chair chair = new Chair(
                stage,
                control,
                crew,
                room,
                Math.max(forced ? 2 : 1, room.group().turns().speakers()));
        if (venue.rank() == 0) {
            chairsOfLargest.put(room.number(), chair);
        }
        chair.open(() -> onOpen(room));
    }

    /** Shows whether many rooms were ready in time: a listener who comes before its room counts against the relay. */
    private void onOpen(RoomPlan room) {
        if (room.opensNs() == 0 && ++firstRoomsOpen == firstRooms && firstRooms >= MANY) {
            progress.accept(firstRooms + " rooms are open");
        }
    }
}
