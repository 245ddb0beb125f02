package com.stagecast.relay.drill.soak;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.host.swarm.SwarmClient;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;

/** A soak's native listeners: a few who stay throughout, and many who pass by. It runs on the swarm's thread. */
final class Fans {
    private static final int REGULARS = 10;

    private final Site site;
    private final Shows shows;
    private final Random random;

    Fans(Site site, Shows shows, Random random) {
        this.site = site;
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
        AtomicBoolean heard = new AtomicBoolean();
        ListenerMachine listener = join(client, shows.anyRoom(), _ -> heard.set(true));
        int stayMs = 1500 + random.nextInt(1500);
        if (random.nextInt(10) == 0) {
            site.after(stayMs / 2, client::changeAddress);
        }
        site.after(stayMs, () -> {
            site.count("native_visits");
            if (heard.get()) {
                site.count("native_visits_that_heard");
            }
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
}
