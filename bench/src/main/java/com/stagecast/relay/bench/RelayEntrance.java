package com.stagecast.relay.bench;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.server.browser.SocketListener;
import com.stagecast.relay.server.browser.WebListener;
import com.stagecast.relay.server.browser.WebStack;
import com.stagecast.relay.server.browser.WhepListener;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Brings listeners into a testbed, through the SDK or as browsers. */
final class RelayEntrance implements Crowd.Entrance {
    private final Testbed testbed;
    private final String name;

    /** Null for the SDK's listeners. */
    private final @Nullable WebStack web;

    private RelayEntrance(Testbed testbed, String name, @Nullable WebStack web) {
        this.testbed = testbed;
        this.name = name;
        this.web = web;
    }

    static Crowd crowd(Testbed testbed, String name, int threads, boolean socketEach) throws IOException {
        WebStack web = testbed.client() == Trial.Client.SDK || threads == 0 ? null : testbed.web();
        return new Crowd(testbed.network(), threads, socketEach, new RelayEntrance(testbed, name, web));
    }

    /** On the SDK, whatever the trial's other listeners use. */
    static Crowd apps(Testbed testbed, int threads) throws IOException {
        return new Crowd(testbed.network(), threads, false, new RelayEntrance(testbed, "app", null));
    }

    @Override
    public void stall(int sockets) {
        Objects.requireNonNull(web).stopReading(sockets);
    }

    @Override
    public void listen(int number, int room, Swarm swarm, Ear ear) {
        String token = testbed.token(name + "-" + number, room, Claims.Access.LISTENER);
        swarm.post(() -> {
            SwarmClient client = swarm.open();
            client.tap(ear::onSent);
            if (web == null) {
                ear.onCalling(true);
                if (testbed.hasMessages()) {
                    ear.askForMessages();
                }
                ListenerMachine sdk = new ListenerMachine(client, testbed.relay(), token, ListenerOptions.DEFAULT, ear);
                ear.reactWith(() -> {
                    sdk.react(MessagesBench.REACTION, 1);
                    client.wake();
                });
                client.start(sdk);
                return;
            }
            List<Node> servers = testbed.servers();
            List<Node> called = testbed.called();
            var setting =
                    new WebListener.Setting(web, () -> servers, () -> called.get(number % called.size()), 0, () -> {});
            client.start(
                    testbed.client() == Trial.Client.WHEP
                            ? new WhepListener(client, setting, token, ear)
                            : new SocketListener(client, setting, token, ear));
        });
    }

    @Override
    public long takeLagNs() {
        return web == null ? 0 : web.takeLagNs();
    }

    @Override
    public void close() {
        if (web != null) {
            web.close();
        }
    }
}
