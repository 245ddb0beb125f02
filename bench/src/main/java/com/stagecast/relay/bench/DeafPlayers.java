package com.stagecast.relay.bench;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.browser.WebListener;
import com.stagecast.relay.server.browser.WebStack;
import com.stagecast.relay.server.browser.WhepListener;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** WHEP players whose RTP is dropped before it arrives. They shake hands, check consent and report as any others do. */
final class DeafPlayers implements DeafAudience {
    private final Trial trial;
    private final Testbed testbed;
    private final WebStack web;
    private final Swarm swarm;

    /** It belongs to the swarm's thread. */
    private final List<WhepListener> joining = new ArrayList<>();

    DeafPlayers(Trial trial, Testbed testbed) throws IOException {
        this.trial = trial;
        this.testbed = testbed;
        web = testbed.web();
        swarm = testbed.network().deafSwarm("deaf-players");
    }

    @Override
    public void fill() {
        List<Node> seats = new ArrayList<>();
        for (Node server : testbed.servers()) {
            int seated = (int) testbed.scrape(server.name()).sum("listeners");
            seats.addAll(Collections.nCopies(Math.max(0, server.seats() - seated), server));
        }
        Collections.shuffle(seats);
        long startNs = System.nanoTime();
        long progressNs = startNs;
        int secured = 0;
        for (int started = 0; secured < seats.size() && System.nanoTime() - progressNs < STALLED_AFTER_NS; ) {
            for (;
                    started
                            < Math.min(
                                    seats.size(),
                                    secured + MAX_JOINING * trial.serverCpus().count());
                    started++) {
                start("deaf-" + started, seats.get(started));
            }
            Testbed.sleepUntil(System.nanoTime() + 10 * Timing.MS);
            int before = secured;
            secured = started - swarm.ask(this::stillJoining).join();
            progressNs = secured > before ? System.nanoTime() : progressNs;
        }
        System.err.println(
                "The crowd has grown to " + secured + " in " + (progressNs - startNs) / Timing.SECOND + " s.");
    }

    @Override
    public void close() {
        swarm.close();
        web.close();
    }

    private void start(String name, Node server) {
        String token = testbed.token(name, 0, Claims.Access.LISTENER);
        List<Node> servers = testbed.servers();
        var setting = new WebListener.Setting(web, () -> servers, () -> server, 0, () -> {});
        swarm.post(() -> {
            SwarmClient client = swarm.open();
            joining.add(new WhepListener(client, setting, token, _ -> {}));
            client.start(joining.getLast());
        });
    }

    private int stillJoining() {
        joining.removeIf(WhepListener::isSecured);
        return joining.size();
    }
}
