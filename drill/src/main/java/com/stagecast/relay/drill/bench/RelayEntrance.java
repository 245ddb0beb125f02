package com.stagecast.relay.drill.bench;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.io.IOException;
import java.util.List;

/** Brings listeners into a testbed, through the SDK or as browsers. */
final class RelayEntrance implements Crowd.Entrance {
    private final Testbed testbed;
    private final String name;

    /** One for each server, since a browser calls the server that it is told to. Empty for the SDK's listeners. */
    private final List<Browsers> browsers;

    private RelayEntrance(Testbed testbed, String name, List<Browsers> browsers) {
        this.testbed = testbed;
        this.name = name;
        this.browsers = browsers;
    }

    static Crowd crowd(Testbed testbed, String name, int threads, boolean socketEach) throws IOException {
        List<Browsers> browsers = testbed.client() == Trial.Client.SDK || threads == 0 ? List.of() : testbed.browsers();
        return new Crowd(testbed.network(), threads, socketEach, new RelayEntrance(testbed, name, browsers));
    }

    @Override
    public void listen(int number, int room, Swarm swarm, Ear ear) {
        String token = testbed.token(name + "-" + number, room, Claims.Access.LISTENER);
        swarm.post(() -> {
            ear.onCalling(browsers.isEmpty() || number % browsers.size() == 0);
            if (browsers.isEmpty()) {
                SwarmClient client = swarm.open();
                client.start(new ListenerMachine(client, testbed.relay(), token, ListenerOptions.DEFAULT, ear));
            } else if (testbed.client() == Trial.Client.WHEP) {
                browsers.get(number % browsers.size()).listenByWhep(token, swarm, ear);
            } else {
                browsers.get(number % browsers.size()).listenByWebSocket(token, swarm, ear);
            }
        });
    }

    @Override
    public void close() {
        browsers.forEach(Browsers::close);
    }
}
