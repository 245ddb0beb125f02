package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Device;
import com.stagecast.relay.drill.scenario.Client;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.server.browser.PeerPort;
import com.stagecast.relay.server.browser.SocketListener;
import com.stagecast.relay.server.browser.WebListener;
import com.stagecast.relay.server.browser.WebRtcListener;
import com.stagecast.relay.server.browser.WhepListener;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The client that runs on a listener's device.
 *
 * @param quit takes whether to say goodbye
 * @param heldNs how long ago the frame that is being played reached the drill
 */
record App(
        Machine machine,
        Consumer<Boolean> quit,
        BooleanSupplier hasServer,
        Supplier<String> resumption,
        LongSupplier heldNs) {
    static App of(
            Place place,
            Device device,
            Device.Watcher watcher,
            String token,
            ListenerOptions options,
            ListenerEvents events) {
        Stage stage = place.crew.stage;
        if (place.client == Client.SDK) {
            ListenerMachine sdk = new ListenerMachine(device.env(), stage.rig.relay(), token, options, events);
            Consumer<Boolean> quit = goodbye -> {
                if (goodbye) {
                    sdk.leave();
                }
            };
            return new App(sdk, quit, () -> sdk.stats().rttNs() > 0, sdk::resumption, device::heldNs);
        }
        WebListener.Setting setting = new WebListener.Setting(
                stage.rig.web(),
                stage.rig::nodes,
                new Balancer(place, options.preferredCell()),
                place.link.rttNs() / 2,
                () -> watcher.onAudio(false, device.drillNs()));
        if (place.client == Client.WEBRTC) {
            WebRtcListener page = new WebRtcListener(device.env(), setting, () -> openPeerPort(place), token, events);
            return new App(page, page::leave, () -> false, () -> "", page::heldNs);
        }
        WebListener web = place.client == Client.WHEP
                ? new WhepListener(device.env(), setting, token, events)
                : new SocketListener(device.env(), setting, token, events);
        return new App(web, web::leave, () -> false, () -> "", device::heldNs);
    }

    private static PeerPort openPeerPort(Place place) {
        Device device = place.crew.open(place.link, place.random, Device.Watcher.NONE);
        device.stampArrivals();
        return new PeerPort(device.env(), device::run, device::heldNs, device::close);
    }

    /** One name for all voice nodes, with no health checks. A listener's first call goes to the cell that it prefers. */
    private static final class Balancer implements Supplier<Node> {
        private final Place place;
        private String cell;

        Balancer(Place place, String preferredCell) {
            this.place = place;
            cell = preferredCell;
        }

        @Override
        public Node get() {
            List<Node> servers = place.crew.stage.rig.nodes().stream()
                    .filter(node -> node.has(Role.VOICE)
                            && (cell.isEmpty() || node.cell().equals(cell)))
                    .toList();
            cell = "";
            return servers.get(place.random.nextInt(servers.size()));
        }
    }
}
