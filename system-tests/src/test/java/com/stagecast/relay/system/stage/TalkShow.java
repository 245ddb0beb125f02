package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.player.OwnVoice;
import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.player.sound.Opus;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Voice;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A simulated room whose guests each have a microphone and a player. In place of Opus, a packet says whose it is, how loud, and when it
 * was truly captured, and the decoder notes when it is asked for that.
 */
final class TalkShow {
    static final String ROOM = "talk";
    static final int QUIET_DBFS = -65;

    final SimCluster cluster;
    private final List<Guest> guests = new ArrayList<>();
    private final Map<Address, LongSupplier> linksNs = new HashMap<>();

    /** A frame that a player has decoded. */
    record Heard(Guest from, int dbfs, long capturedNs, long atNs) {}

    final class Guest implements ListenerEvents, SpeakerEvents, Opus {
        final String name;
        final ListenerMachine listener;
        final JitterBuffer buffer = new JitterBuffer(this);
        final List<Heard> heard = new ArrayList<>();
        int dbfs = QUIET_DBFS;
        int sent;

        /** Of the last 10 ms that its player gave. */
        final short[] block = JitterBuffer.newBlock();

        private final SimProcess phone = cluster.client();
        private final SimProcess microphone = cluster.client();
        private final SpeakerMachine speaker;
        private final OwnVoice ownVoice;
        private final Map<Long, Long> sequences = new HashMap<>();

        Guest(String name) {
            this.name = name;
            guests.add(this);
            String token = cluster.token(name, ROOM, Claims.Access.SPEAKER);
            ownVoice = OwnVoice.of(token, buffer::offer);
            listener = phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, this));
            speaker = microphone.run(
                    new SpeakerMachine(microphone, cluster.relay(), token, SpeakerOptions.DEFAULT, this));
            cluster.world().after(cluster.world().random().nextLong(20 * MS), this::talk);
            play();
        }

        /** The time that each datagram to or from its player takes. A negative one loses it. */
        void setLinkNs(LongSupplier delayNs) {
            linksNs.put(phone.address(), delayNs);
        }

        /** The loud frames of another guest that were captured since then. */
        List<Heard> heardOf(Guest other, long sinceNs) {
            return heard.stream()
                    .filter(each -> each.from == other && each.dbfs > QUIET_DBFS && each.capturedNs >= sinceNs)
                    .toList();
        }

        /** The longest that its player went without a frame of another guest, from then until now. */
        long longestGapMs(Guest other, long sinceNs) {
            long lastNs = sinceNs;
            long longestNs = 0;
            for (Heard each : heardOf(other, sinceNs - Timing.MAX_AGE_NS)) {
                longestNs = Math.max(longestNs, each.atNs - lastNs);
                lastNs = Math.max(lastNs, each.atNs);
            }
            return Math.max(longestNs, now() - lastNs) / MS;
        }

        private void talk() {
            int level = Track.level(dbfs);
            byte[] packet = ByteBuffer.allocate(80)
                    .put((byte) 0xf8)
                    .put((byte) guests.indexOf(this))
                    .put((byte) dbfs)
                    .putLong(now())
                    .array();
            long captureNs = microphone.nowNs();
            microphone.post(() -> sent += speaker.send(packet, 20_000, captureNs, level) == null ? 0 : 1);
            cluster.world().after(20 * MS, this::talk);
        }

        private void play() {
            buffer.read(block, phone.nowNs());
            cluster.world().after(10 * MS, this::play);
        }

        @Override
        public boolean wantsVoices() {
            return true;
        }

        @Override
        public void onVoice(Voice voice, Frame frame) {
            ByteBuffer packet = ByteBuffer.wrap(frame.payload());
            Guest from = guests.get(packet.get(1));
            assertThat(frame.sequence()).isGreaterThan(sequences.getOrDefault(frame.grant(), -1L));
            assertThat(now() - packet.getLong(3)).isLessThan(Timing.MAX_AGE_NS);
            assertThat(voice.participant()).isIn(from.name, "");
            assertThat(voice.mayBeOwn() || from != this).isTrue();
            sequences.put(frame.grant(), frame.sequence());
            buffer.offer(voice, frame, phone.nowNs());
        }

        @Override
        public void onFrame(Frame frame) {
            ownVoice.onFrame(frame, phone.nowNs());
        }

        @Override
        public boolean wantsSpeakerNames() {
            return true;
        }

        @Override
        public void onSpeakerNamed(long grant, String participant) {
            ownVoice.onNamed(grant, participant);
        }

        @Override
        public FrameUse frameUse() {
            return buffer.frameUse();
        }

        /** A packet's sound is one value, at its level. */
        @Override
        public Decoding newDecoding() {
            return new Decoding() {
                @Override
                public int decode(byte[] packet, boolean copy, short[] into, int at, int mostSamples) {
                    int samples = Math.min(mostSamples, 960);
                    short value = 0;
                    if (packet.length > 0) {
                        heard.add(new Heard(
                                guests.get(packet[1]),
                                packet[2],
                                ByteBuffer.wrap(packet).getLong(3),
                                now()));
                        value = (short) (Short.MAX_VALUE * Math.pow(10, packet[2] / 20.0));
                    }
                    Arrays.fill(into, at, at + 2 * samples, value);
                    return samples;
                }

                @Override
                public void reset() {}
            };
        }

        @Override
        public Encoding newEncoding(int bitRate, int expectedLossPercent, int complexity) {
            throw new UnsupportedOperationException();
        }
    }

    TalkShow(long seed) {
        cluster = SimCluster.start(Scale.of(1, 3, 100), seed);
        cluster.world().setNetwork((from, to, _, arrive) -> {
            long delayNs = linksNs.getOrDefault(from, linksNs.getOrDefault(to, () -> MS / 4))
                    .getAsLong();
            if (delayNs >= 0) {
                arrive.accept(delayNs);
            }
        });
        cluster.ok(new Write.CreateRoom(ROOM));
    }

    RoomInfo stage(Guest... voices) {
        return cluster.ok(new Write.SetStage(
                ROOM, Stream.of(voices).map(each -> new StageVoice(each.name)).toList()));
    }

    long now() {
        return cluster.world().nowNs();
    }

    void run(long ms) {
        cluster.world().runFor(ms * MS);
    }
}
