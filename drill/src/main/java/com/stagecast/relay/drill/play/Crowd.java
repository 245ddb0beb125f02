package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.programme.Venue;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.scenario.Event;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** This host's share of the listeners, and the events that move them. It belongs to the director. */
final class Crowd {
    /** How long after an event's last client has acted its cell may still be taking them in. */
    private static final long SETTLE_NS = 5 * Timing.SECOND;

    final List<Incident> incidents = new ArrayList<>();

    private final Stage stage;
    private final List<Crew> crews;
    private final Audit audit;
    private final Scouts scouts;
    private int dealt;

    Crowd(Stage stage, List<Crew> crews, Audit audit, Scouts scouts) {
        this.stage = stage;
        this.crews = Crew.forAudiences(crews);
        this.audit = audit;
        this.scouts = scouts;
    }

    void start() {
        for (Venue venue : stage.programme.venues()) {
            for (int i = 0; i < venue.listeners(); i++) {
                deal(venue.firstListener() + i, venue, Place::followCurve);
            }
        }
        stage.sharedLinks.forEach((name, link) -> stage.at(
                stage.scenario.runNs() - 1,
                () -> link.longestOverrunNs()
                        .ifPresent(ns ->
                                stage.tally.measure(Key.SHARED_LINK_OVERRUN_S, ns / 1e9, 0, "the link " + name))));
        int nextNumber = stage.programme.listeners();
        for (int i = 0; i < stage.scenario.events().size(); i++) {
            int index = i;
            Event event = stage.scenario.events().get(index);
            stage.at(event.atNs(), () -> fire(index, event));
            if (event.action() instanceof Event.Arrive arrive) {
                List<Venue> venues = stage.programme.venues(arrive.room());
                for (int n = 0; n < arrive.listeners(); n++) {
                    deal(
                            nextNumber++,
                            venues.get(n % venues.size()),
                            place -> act(event, place, _ -> place.arrive(index)));
                }
            }
        }
    }

    private void deal(int number, Venue venue, Consumer<Place> plan) {
        if (stage.share.plays(number)) {
            Crew crew = crews.get(dealt++ % crews.size());
            crew.soon(() -> plan.accept(new Place(crew, number, venue, audit.samples(number) ? audit : null)));
        }
    }

    private void fire(int index, Event event) {
        switch (event.action()) {
            case Event.Arrive arrive -> note(index, event, arrive.listeners() + " listeners arrive");
            case Event.Rejoin rejoin -> rejoin(index, event, rejoin);
            case Event.Leave leave -> {
                note(index, event, "%.0f%% leave".formatted(100 * leave.share()));
                among(event, in(leave.room(), leave.share()), place -> {
                    place.leave(place.random.nextDouble() >= leave.withoutGoodbye());
                });
            }
            case Event.Move move -> {
                note(index, event, "%.0f%% change rooms".formatted(100 * move.share()));
                List<Venue> to = stage.programme.venues(move.room());
                among(
                        event,
                        in(move.from(), move.share()),
                        place -> place.move(index, to.get(place.number % to.size())));
            }
            case Event.React react -> {
                note(index, event, "%.0f%% react".formatted(100 * react.share()));
                among(event, in(react.room(), react.share()), Place::react);
            }
            case Event.AddCell _ -> addCell(index, event);
            case Event.Throttle(double bytesPerSecond, long queueMs) -> {
                note(index, event, "the network is throttled");
                stage.rig.throttle(bytesPerSecond, queueMs, event.overNs());
            }
        }
    }

    private void rejoin(int index, Event event, Event.Rejoin rejoin) {
        String cell = stage.cells.get(rejoin.cell());
        among(event, place -> place.sitsIn(cell), place -> place.rejoin(index, cell, rejoin.resume()));
        List<Node> replaced =
                rejoin.replaceServers() > 0 ? stage.rig.replaceServers(cell, rejoin.replaceServers()) : List.of();
        incidents.add(new Incident(
                Incident.idOfEvent(index),
                "the listeners of " + cell + " rejoin",
                event.atNs(),
                event.atNs() + event.overNs() + (replaced.isEmpty() ? 0 : SETTLE_NS),
                replaced.stream().map(Node::name).toList(),
                replaced.isEmpty() ? List.of() : List.of(cell),
                false,
                false,
                event.rejoinLimitNs()));
    }

    private void addCell(int index, Event event) {
        String cell = stage.rig.addCell();
        stage.cells.add(cell);
        note(index, event, cell + " is added");
        if (stage.rig.share().directs()) {
            scouts.untilHeard(cell, heardNs -> stage.tally.servingNsByEvent.put(index, heardNs - event.atNs()));
        }
    }

    private void note(int index, Event event, String description) {
        long endNs = event.atNs() + event.overNs();
        incidents.add(new Incident(
                Incident.idOfEvent(index),
                description,
                event.atNs(),
                endNs,
                List.of(),
                List.of(),
                false,
                false,
                event.rejoinLimitNs()));
    }

    private Predicate<Place> in(Event.Rooms rooms, double share) {
        String group = stage.scenario.rooms().get(rooms.group()).id();
        return place -> place.isPresent()
                && place.group().id().equals(group)
                && place.venue().rank() >= rooms.first()
                && place.venue().rank() < rooms.end()
                && place.random.nextDouble() < share;
    }

    private void among(Event event, Predicate<Place> who, Consumer<Place> action) {
        for (Crew crew : crews) {
            crew.soon(() -> crew.places.stream().filter(who).forEach(place -> act(event, place, action)));
        }
    }

    private static void act(Event event, Place place, Consumer<Place> action) {
        place.crew.at(event.atNs() + place.random.nextLong(event.overNs() + 1), () -> action.accept(place));
    }
}
