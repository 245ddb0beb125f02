package com.stagecast.relay.server.warm;

import com.stagecast.relay.core.catalog.ReactionNames;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.Port;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The speaker of a {@link PrivateCluster}'s room, and the listeners who come to it in waves. All of it is for one loop's thread. */
final class Audience implements Machine {
    static final String ROOM = "warm-up";
    static final String SPEAKER = "speaker";

    private static final long FRAME_NS = 20 * Timing.MS;
    private static final int FRAME_BYTES = 80;
    private static final byte[] OPUS_OF_20_MS = {0x78};

    private static final ListenerEvents REACTING = new ListenerEvents() {
        @Override
        public void onFrame(Frame frame) {}

        @Override
        public boolean wantsReactions() {
            return true;
        }
    };

    private final MachineLoop loop;
    private final PrivateCluster cluster;
    private final SpeakerMachine speaker;
    private final List<Fan> fans = new ArrayList<>();
    private long frameAtNs;
    private int names;

    private record Fan(String token, Port port, ListenerMachine listener) {}

    Audience(MachineLoop loop, PrivateCluster cluster) {
        this.loop = loop;
        this.cluster = cluster;
        String token = cluster.token(SPEAKER, ROOM, Claims.Access.SPEAKER);
        speaker = new SpeakerMachine(loop, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {});
    }

    /**
     * Replaces the listeners with so many others, and returns how many of them had been listening. As in a show, some say goodbye,
     * and the rest come back without one: by their tokens, or by what they saved.
     */
    int nextWave(int size) {
        List<Fan> before = List.copyOf(fans);
        fans.clear();
        int listening = 0;
        for (Fan fan : before) {
            listening += fan.listener().state() == ListenerState.LISTENING ? 1 : 0;
            int lot = fans.size() < size ? loop.random().nextInt(4) : 0;
            String saved = lot == 1 ? fan.listener().resumption() : "";
            if (lot == 0) {
                fan.listener().leave();
            } else {
                join(fan.token(), ListenerOptions.DEFAULT.restoring(saved));
            }
            fan.port().close();
        }
        while (fans.size() < size) {
            join(cluster.token("listener-" + names++, ROOM, Claims.Access.LISTENER), ListenerOptions.DEFAULT);
        }
        return listening;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        speaker.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        if (loop.nowNs() >= frameAtNs && !fans.isEmpty()) {
            frameAtNs = Math.max(frameAtNs, loop.nowNs() - FRAME_NS) + FRAME_NS;
            speaker.send(Arrays.copyOf(OPUS_OF_20_MS, FRAME_BYTES), (int) (FRAME_NS / 1000), loop.nowNs());
        }
        return Math.min(fans.isEmpty() ? Long.MAX_VALUE : frameAtNs, speaker.onTick());
    }

    private void join(String token, ListenerOptions options) {
        try {
            Port port = loop.open(PrivateCluster.ANY_PORT);
            boolean signals = fans.size() % 4 == 0; // A crowd's first goal must not meet cold code either.
            ListenerMachine listener =
                    new ListenerMachine(port, cluster.relay(), token, options, signals ? REACTING : _ -> {});
            if (signals) {
                listener.react(ReactionNames.DEFAULT.getFirst(), 1);
                listener.raiseHand();
            }
            fans.add(new Fan(token, port, listener));
            port.start(listener);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
