package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;

/** A simulated cluster with one room whose floor is Ann's, and one listener who notes all that is played. */
final class Stage {
    static final String ROOM = "final";

    /** With this first byte, a broker does not take a payload for silence. */
    private static final byte OPUS_SOUND = (byte) 0xf8;

    /** Pings are shorter than this, and a catalog entry is longer. */
    private static final int SHORT_BYTES = 60;

    final SimCluster cluster;
    final List<Heard> heard = new ArrayList<>();
    BiPredicate<Address, Address> lost = (_, _) -> false;
    ToLongBiFunction<Address, Address> delayNs = (_, _) -> MS;

    /** These links lose the catalog's entries, and stay up. */
    BiPredicate<Address, Address> starved = (_, _) -> false;

    /** A played frame, by the true time of its capture, which is its payload. */
    record Heard(long capturedNs, long playedNs) {}

    /** A speaker's application, which offers a frame every 20 ms. */
    final class Caster implements SpeakerEvents {
        final SimProcess device = cluster.client();
        final SpeakerMachine machine;
        final List<Long> sent = new ArrayList<>();
        Reason ended;
        int lanes;
        boolean talking = true;

        Caster(String token, SpeakerOptions options) {
            this(cluster.relay(), token, options);
        }

        Caster(Relay relay, String token, SpeakerOptions options) {
            machine = device.run(new SpeakerMachine(device, relay, token, options, this));
            cluster.world().after(20 * MS - now() % (20 * MS), this::talk);
        }

        private void talk() {
            long capturedNs = now();
            long captureNs = device.nowNs();
            if (talking) {
                device.post(() -> {
                    byte[] payload = ByteBuffer.allocate(80)
                            .put(OPUS_SOUND)
                            .putLong(capturedNs)
                            .array();
                    if (machine.send(capturedNs / (20 * MS), capturedNs / 1000, payload, 20_000, captureNs) != null) {
                        sent.add(capturedNs);
                    }
                });
            }
            cluster.world().after(20 * MS, this::talk);
        }

        @Override
        public void onLanes(int connected) {
            lanes = connected;
        }

        @Override
        public void onEnded(Reason reason) {
            ended = reason;
        }
    }

    Stage(long seed) {
        this(seed, Scale.of(2, 2, 100));
    }

    Stage(long seed, Scale scale) {
        cluster = SimCluster.start(scale, seed);
        cluster.world().setNetwork((from, to, datagram, arrive) -> {
            if (!lost.test(from, to) && (datagram.length <= SHORT_BYTES || !starved.test(from, to))) {
                arrive.accept(delayNs.applyAsLong(from, to));
            }
        });
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "ann"));
        listen("bo", ROOM, this::onFrame);
        run(2 * SECOND);
    }

    void listen(String name, String room, Consumer<Frame> play) {
        SimProcess phone = cluster.client();
        String token = cluster.token(name, room, Claims.Access.LISTENER);
        phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, play::accept));
    }

    Caster ann(SpeakerOptions options) {
        return new Caster(cluster.token("ann", ROOM, Claims.Access.SPEAKER), options);
    }

    Node broker(Lane lane) {
        var catalog = cluster.nodes(Role.BROKER).getLast().machine(Broker.class).catalog();
        return catalog.broker(catalog.room(ROOM), lane);
    }

    long now() {
        return cluster.world().nowNs();
    }

    void run(long ns) {
        cluster.world().runFor(ns);
    }

    /** Lets the last frames arrive, and returns the capture times of all that were played. */
    List<Long> finish(Caster... casters) {
        List.of(casters).forEach(caster -> caster.talking = false);
        run(SECOND);
        return heard.stream().map(Heard::capturedNs).toList();
    }

    long longestGapMs() {
        long longest = 0;
        for (int i = 1; i < heard.size(); i++) {
            longest = Math.max(longest, heard.get(i).playedNs - heard.get(i - 1).playedNs);
        }
        return longest / MS;
    }

    private void onFrame(Frame frame) {
        heard.add(new Heard(ByteBuffer.wrap(frame.payload()).getLong(1), now()));
    }
}
