package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.player.sound.Delivery;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.player.sound.RoomPlayback;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.listen.Voice;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/** A simulated room whose casters hum, beep and send messages, and whose fans' players note when they hear and are handed those. */
final class CaptionedShow {
    static final String ROOM = "final";

    private static final int FRAMES_IN_BEEP = 5;
    private static final List<byte[]> HUM_THEN_BEEP = encode();

    final SimCluster cluster;

    /** A negative one loses the datagram. */
    ToLongBiFunction<Address, Address> delayNs = (_, _) -> MS;

    record Handed(String sender, String text, long atNs) {}

    final class Caster {
        final SimProcess device = cluster.client();
        final SpeakerMachine machine;
        final List<SendResult> results = new ArrayList<>();
        final List<String> accepted = new ArrayList<>();
        boolean hums = true;

        private final String name;
        private int sent;
        private int beepFramesLeft;
        private boolean beepsNext;

        Caster(String name, SpeakerOptions options) {
            this.name = name;
            String token = cluster.token(name, ROOM, Claims.Access.SPEAKER);
            machine = device.run(new SpeakerMachine(device, cluster.relay(), token, options, new SpeakerEvents() {}));
            talk();
        }

        /** Its next frame starts a beep, and a caption goes with that. */
        void beep() {
            beepsNext = true;
        }

        void send(OutgoingMessage message) {
            device.post(() -> machine.sendMessage(message, result -> {
                results.add(result);
                if (result == SendResult.ACCEPTED) {
                    accepted.add(new String(message.data(), UTF_8));
                }
            }));
        }

        /** Its text is the caster's name and a count. */
        OutgoingMessage nextCaption() {
            return OutgoingMessage.of("caption", name + " " + ++sent).capturedAt(device.nowNs());
        }

        private void talk() {
            if (beepsNext) {
                beepsNext = false;
                beepFramesLeft = FRAMES_IN_BEEP;
                send(nextCaption());
            }
            boolean beeps = beepFramesLeft > 0;
            byte[] packet = HUM_THEN_BEEP.get(beeps ? 1 + FRAMES_IN_BEEP - beepFramesLeft-- : 0);
            long captureNs = device.nowNs();
            if (hums || beeps) {
                device.post(() -> machine.send(packet, Encoder.PACKET_US, captureNs));
            }
            cluster.world().after(20 * MS, this::talk);
        }
    }

    final class Fan implements ListenerEvents {
        final SimProcess phone = cluster.client();
        final RoomPlayback playback = new RoomPlayback();
        final List<Handed> handed = new ArrayList<>();
        final List<Long> beepsNs = new ArrayList<>();
        long missed;
        String server = "";

        private final boolean wantsVoices;
        private final short[] block = JitterBuffer.newBlock();
        private long loudNs = Long.MIN_VALUE;

        Fan(String name, boolean wantsVoices) {
            this.wantsVoices = wantsVoices;
            String token = cluster.token(name, ROOM, Claims.Access.LISTENER);
            phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, this));
            play();
        }

        List<String> texts() {
            return handed.stream().map(Handed::text).toList();
        }

        /** How much later than its beep each caption came. */
        List<Long> offsetsMs() {
            return IntStream.range(0, Math.max(beepsNs.size(), handed.size()))
                    .mapToObj(i -> (handed.get(i).atNs - beepsNs.get(i)) / MS)
                    .toList();
        }

        private void play() {
            playback.read(block, phone.nowNs());
            if (IntStream.range(0, block.length).anyMatch(at -> block[at] > 3000)) {
                if (loudNs < now() - 200 * MS) {
                    beepsNs.add(now());
                }
                loudNs = now();
            }
            for (Delivery next; (next = playback.pollDelivery(phone.nowNs())) != null; ) {
                missed += next.missed();
                if (next.message() != null) {
                    handed.add(new Handed(
                            next.sender().participant(), next.message().text(), now()));
                }
            }
            cluster.world().after(10 * MS, this::play);
        }

        @Override
        public void onFrame(Frame frame) {
            playback.offer(frame, phone.nowNs());
        }

        @Override
        public boolean wantsVoices() {
            return wantsVoices;
        }

        @Override
        public void onVoice(Voice voice, Frame frame) {
            playback.offer(voice, frame, phone.nowNs());
        }

        @Override
        public FrameUse frameUse() {
            return playback.frameUse();
        }

        @Override
        public void onSeated(Seating seating) {
            server = seating.server();
        }

        @Override
        public boolean wantsMessages() {
            return true;
        }

        @Override
        public void onMessage(RoomMessage message) {
            playback.offer(message, phone.nowNs());
        }

        @Override
        public void onMessagesMissed(MessageSender sender, long count) {
            playback.onMissed(sender, count, phone.nowNs());
        }

        @Override
        public void onVouched(MessageSender sender, long untilNs) {
            playback.onVouched(sender, untilNs);
        }
    }

    CaptionedShow(SimCluster cluster) {
        this.cluster = cluster;
        cluster.world().setNetwork((from, to, _, arrive) -> {
            long tripNs = delayNs.applyAsLong(from, to);
            if (tripNs >= 0) {
                arrive.accept(tripNs);
            }
        });
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "ann"));
    }

    Caster caster(String name) {
        return new Caster(name, SpeakerOptions.DEFAULT);
    }

    Fan fan(String name) {
        return new Fan(name, true);
    }

    Node broker(Lane lane) {
        Catalog catalog = cluster.nodes(Role.BROKER).stream()
                .filter(SimNode::isAlive)
                .toList()
                .getLast()
                .machine(Broker.class)
                .catalog();
        return catalog.broker(catalog.room(ROOM), lane);
    }

    long now() {
        return cluster.world().nowNs();
    }

    void run(long ms) {
        cluster.world().runFor(ms * MS);
    }

    private static List<byte[]> encode() {
        Encoder encoder = new Encoder();
        List<byte[]> packets = new ArrayList<>();
        short[] sound = Encoder.newBlock();
        for (int frame = -10; frame <= FRAMES_IN_BEEP; frame++) {
            for (int at = 0; at < sound.length; at++) {
                sound[at] = (short) ((frame > 0 ? 16_000 : 300) * Math.sin(2 * Math.PI * at / 96));
            }
            packets.add(encoder.encode(sound));
        }
        return packets.subList(10, packets.size());
    }
}
