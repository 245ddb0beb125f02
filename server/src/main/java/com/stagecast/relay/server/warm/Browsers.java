package com.stagecast.relay.server.warm;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.Port;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.server.browser.PeerPort;
import com.stagecast.relay.server.browser.SocketListener;
import com.stagecast.relay.server.browser.WebListener;
import com.stagecast.relay.server.browser.WebRtcListener;
import com.stagecast.relay.server.browser.WebStack;
import com.stagecast.relay.server.browser.WhepListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** The part of a {@link PrivateCluster}'s audience that listens in browsers, of each kind. All of it is for one loop's thread. */
final class Browsers {
    /** So each stays for over a second, and gets a status and a report. */
    private static final int WAVES_STAYED = 5;

    private final MachineLoop loop;
    private final PrivateCluster cluster;
    private final WebStack stack;
    private final Queue<Page> pages = new ArrayDeque<>();
    private int names;

    private final class Page implements ListenerEvents {
        final Port port = open();
        final WebListener listener;
        boolean hasHeard;

        Page(int number) {
            List<Node> servers = cluster.voiceServers();
            var setting = new WebListener.Setting(
                    stack, () -> servers, () -> servers.get(loop.random().nextInt(servers.size())), 0, () -> {});
            String token = cluster.token("browser-" + number, Audience.ROOM, Claims.Access.LISTENER);
            listener = switch (number % 4) {
                case 0 -> new SocketListener(port, setting, token, this);
                case 1 -> new WhepListener(port, setting, token, this);
                default -> new WebRtcListener(port, setting, Browsers.this::openPeerPort, token, this);
            };
            port.start(listener);
        }

        @Override
        public void onFrame(Frame frame) {
            hasHeard = true;
        }
    }

    Browsers(MachineLoop loop, PrivateCluster cluster, WebStack stack) {
        this.loop = loop;
        this.cluster = cluster;
        this.stack = stack;
    }

    /** Lets so many more come and the oldest go, and returns how many of those had heard. */
    int nextWave(int size) {
        int heard = 0;
        while (pages.size() > (WAVES_STAYED - 1) * size) {
            Page oldest = pages.remove();
            heard += oldest.hasHeard ? 1 : 0;
            oldest.listener.leave(true);
            oldest.port.close();
        }
        for (int i = 0; i < size; i++) {
            pages.add(new Page(names++));
        }
        return heard;
    }

    private PeerPort openPeerPort() {
        Port port = open();
        return new PeerPort(port, port::start, () -> 0, port::close);
    }

    private Port open() {
        try {
            return loop.open(PrivateCluster.ANY_PORT);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
