package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.programme.Venue;
import com.stagecast.relay.drill.rig.LinkModel;
import com.stagecast.relay.drill.rig.SharedLink;
import com.stagecast.relay.drill.scenario.Client;
import com.stagecast.relay.drill.scenario.Curve;
import com.stagecast.relay.drill.scenario.Episode;
import com.stagecast.relay.drill.scenario.Link;
import com.stagecast.relay.drill.scenario.RoomGroup;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One place in an audience, which listeners take in turn as the curve, their stays and the events have it. */
final class Place {
    /** Stands for the event of a join that no event caused. */
    static final int NO_EVENT = -1;

    final Crew crew;
    final int number;
    final RandomGenerator random;
    final Client client;
    final LinkModel link;
    final @Nullable SharedLink shared;
    final @Nullable Audit audit;

    private Venue venue;
    private @Nullable Visit visit;
    private @Nullable Token token;
    private int turnovers;
    private boolean gone;
    private boolean served;

    private record Token(String participant, int room, String text) {}

    Place(Crew crew, int number, Venue venue, @Nullable Audit audit) {
        this.crew = crew;
        this.number = number;
        this.venue = venue;
        this.audit = audit;
        random = crew.stage.scenario.seeds().stream("listener", number);
        client = crew.stage.scenario.habits().clients().draw(crew.stage.scenario.seeds().stream("client", number));
        Link kind = crew.stage.scenario.listenerLink(random);
        LinkModel drawn = Crew.draw(kind, random);
        // The rig cannot lose TCP's packets, nor tell which of RTP's a link has lost.
        link = client == Client.SDK ? drawn : LinkModel.clean(drawn.rttNs());
        shared = client == Client.SDK ? crew.stage.sharedLinks.get(kind.name()) : null;
        crew.places.add(this);
        token(participant(1), venue.rooms().getFirst()); // now, before anything is timed
        planFreeze(crew.stage.scenario.habits().stopReading());
    }

    Venue venue() {
        return venue;
    }

    boolean isPresent() {
        return visit != null;
    }

    boolean isSeated() {
        return visit != null && visit.isSeated();
    }

    boolean sitsIn(String cell) {
        return visit != null && visit.cell().equals(cell);
    }

    void followCurve() {
        double height = (number - venue.firstListener() + random.nextDouble()) / venue.listeners();
        for (Curve.Span span : group().curve().above(height)) {
            crew.at(span.fromNs(), () -> arrive(NO_EVENT));
            if (span.toNs() < crew.stage.scenario.runNs()) {
                crew.at(span.toNs(), () -> depart(true));
            }
        }
    }

    void arrive(int event) {
        if (visit == null && !gone) {
            turnovers++;
            begin(event, preferredCell(), "");
        }
    }

    /** Empties the place for the rest of the run. */
    void leave(boolean goodbye) {
        gone = true;
        depart(goodbye);
    }

    /** The same participant starts afresh, with no goodbye. */
    void rejoin(int event, String cell, boolean resume) {
        if (visit != null) {
            String resumption = resume ? visit.resumption() : "";
            depart(false);
            begin(event, cell, resumption);
        }
    }

    /** As the SDK's {@code changeRoom} does it. */
    void move(int event, Venue to) {
        if (visit != null) {
            String resumption = visit.resumption();
            depart(true);
            venue = to;
            begin(event, preferredCell(), resumption);
        }
    }

    void react() {
        if (visit != null) {
            visit.withFan(Fan::react);
        }
    }

    void depart(boolean goodbye) {
        if (visit != null) {
            visit.depart(goodbye);
            visit = null;
        }
    }

    void finish() {
        gone = true;
        if (visit != null) {
            visit.stopJudging();
            visit = null;
        }
    }

    /** Counts the place as one with datagrams of its own, once in the run. */
    void onAudioFrom(String server) {
        if (!served) {
            served = true;
            crew.tally.listenersByServer.merge(server, 1L, Long::sum);
        }
    }

    /** A listener keeps its token when it joins again. Minting one is the backend's work, not the phone's. */
    String token(String participant, RoomPlan room) {
        if (token == null || token.room != room.number() || !token.participant.equals(participant)) {
            String text = crew.stage.rig.token(participant, room.name(), Claims.Access.LISTENER);
            token = new Token(participant, room.number(), text);
        }
        return token.text;
    }

    RoomGroup group() {
        return venue.rooms().getFirst().group();
    }

    private String participant(int turnover) {
        return "listener-" + number + "-" + turnover;
    }

    private String preferredCell() {
        int choice = random.nextDouble() < group().homeShare() ? venue.rank() : number;
        return crew.stage.cells.get(crew.stage.geography.cellOf(group(), choice, crew.stage.cells.size()));
    }

    private void begin(int event, String cell, String resumption) {
        long nowNs = crew.stage.nowNs();
        if (crew.stage.isOver()) {
            return;
        }
        RoomPlan room = venue.roomAt(nowNs);
        Visit begun = new Visit(
                this,
                room,
                participant(turnovers),
                ListenerOptions.DEFAULT.preferring(cell).restoring(resumption),
                event);
        visit = begun;
        begun.start();
        long stayNs = group().stayS().secondsAsNs(random);
        long endNs = stayNs > 0 ? Math.min(room.closesNs(), nowNs + stayNs) : room.closesNs();
        if (endNs < crew.stage.scenario.runNs()) {
            crew.at(endNs, () -> replace(begun, endNs == room.closesNs()));
        }
    }

    private void replace(Visit ending, boolean roomEnds) {
        if (!ending.equals(visit)) {
            return;
        }
        if (crew.stage.isSoundCheck && !ending.hasHeard()) {
            // A place starts no new join until its last has ended, so a cold cluster sets the pace.
            crew.at(crew.stage.nowNs() + Timing.SECOND, () -> replace(ending, roomEnds));
            return;
        }
        if (roomEnds) {
            ending.awaitRoomsEnd();
            visit = null;
        } else {
            depart(true);
        }
        arrive(NO_EVENT);
    }

    private void planFreeze(Episode stopReading) {
        if (client == Client.SDK && random.nextDouble() < stopReading.share()) {
            long forNs = stopReading.forS().secondsAsNs(random);
            long atNs = (long) (random.nextDouble(0.2, 0.7) * (double) crew.stage.scenario.runNs());
            crew.at(atNs, () -> {
                if (visit != null) {
                    visit.freeze(forNs);
                }
            });
        }
    }
}
