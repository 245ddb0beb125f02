package com.stagecast.relay.drill.soak;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.soak.Visits.Visit;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import java.util.Random;

/** A soak's native listeners: a few who stay throughout, and many who pass by. It runs on the swarm's thread. */
final class Fans {
    private static final int REGULARS = 10;

    private final Site site;
    private final Visits visits;
    private final Shows shows;
    private final Random random;

    Fans(Site site, Visits visits, Shows shows, Random random) {
        this.site = site;
        this.visits = visits;
        this.shows = shows;
        this.random = random;
    }

    void start(double pace) {
        site.after(5000, () -> {
            for (int i = 0; i < REGULARS; i++) {
                join(site.swarm.open(), Shows.FINAL, _ -> site.count("frames_played_by_regulars"));
            }
            site.every(50 / pace, this::visit);
        });
    }

    private void visit() {
        SwarmClient client = site.swarm.open();
        String room = shows.anyRoom();
        ListenerMachine listener = join(client, room, new Witness(visits.begin("native", "", room)));
        int stayMs = 1500 + random.nextInt(1500);
        if (random.nextInt(10) == 0) {
            site.after(stayMs / 2, client::changeAddress);
        }
        site.after(stayMs, () -> {
            if (random.nextInt(4) > 0) {
                listener.leave();
            }
            client.close();
        });
    }

    private ListenerMachine join(SwarmClient client, String room, ListenerEvents events) {
        String token = site.token(site.newName("fan"), room, Claims.Access.LISTENER);
        ListenerMachine listener = new ListenerMachine(client, site.relay, token, ListenerOptions.DEFAULT, events);
        client.start(listener);
        return listener;
    }

    private record Witness(Visit visit) implements ListenerEvents {
        @Override
        public void onFrame(Frame frame) {
            visit.onAudio();
        }

        @Override
        public void onState(ListenerState state, Cause cause) {
            visit.note(state + " " + cause, "");
        }

        @Override
        public void onSeated(Seating seating) {
            visit.onSeated(seating.server());
        }
    }
}
