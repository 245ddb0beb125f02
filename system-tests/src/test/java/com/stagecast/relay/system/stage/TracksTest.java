package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the relay sends to those who take a stage as tracks. {@code drill fuzz --stages} has the faults. */
class TracksTest {
    private static final String ROOM = "talk";
    private static final int SILENT = -80;

    private SimCluster cluster = SimCluster.start(Scale.of(1, 3, 100), 1);
    private int listeners;

    @Test
    void ofTwelveVoicesTheThreeLoudestAreHeardAndAGainCounts() {
        Fan fan = open();
        IntStream.range(0, 12).forEach(number -> new Talker(number).db = number < 3 ? -15 : -30);
        stage(IntStream.range(0, 12).toArray());
        run(1000);
        assertThat(fan.hears()).containsExactly(0, 1, 2);

        cluster.ok(new Write.SetStage(
                ROOM,
                IntStream.range(0, 12)
                        .mapToObj(
                                number -> new StageVoice(name(number), number == 7 ? 15 : number == 1 ? -15 : 0, false))
                        .toList()));
        run(1000);
        assertThat(fan.hears()).containsExactly(0, 2, 7);
    }

    @Test
    void voicesThatAreAsLoudKeepTheirPlacesAndAFreePlaceIsTakenSoon() {
        Fan fan = open();
        List<Talker> talkers = IntStream.range(0, 3).mapToObj(Talker::new).toList();
        stage(0, 1, 2, 3);
        run(1000);
        new Talker(3).db = -18;
        run(1000);
        assertThat(fan.hears()).containsExactly(0, 1, 2);

        talkers.get(1).db = SILENT;
        run(300);
        assertThat(fan.hears()).containsExactly(0, 2, 3);
        assertThat(fan.of(3).findFirst().orElseThrow().name).isEqualTo(name(3));
    }

    @Test
    void aVoiceThatStatesNoLevelIsAlwaysHeardAndTakesNoPlace() {
        Fan fan = open();
        IntStream.range(0, 4).forEach(number -> new Talker(number).statesLevel = number > 0);
        stage(0, 1, 2, 3);
        run(1000);

        assertThat(fan.hears()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void silentVoicesCostTheBrokersNoFramesAndTheRoomIsOnAirWithNoMixer() {
        Fan fan = open();
        IntStream.range(0, 12).forEach(number -> new Talker(number).db = number == 0 ? -20 : SILENT);
        stage(IntStream.range(0, 12).toArray());
        run(2000);
        long before = sum(Role.BROKER, "frames_admitted_total");
        run(2000);

        assertThat(sum(Role.BROKER, "frames_admitted_total") - before)
                .as("one voice in two lanes")
                .isBetween(198L, 202L);
        assertThat(fan.of(0))
                .allMatch(heard -> heard.atNs - heard.saidNs < 10 * MS || heard.saidNs < now() - 3000 * MS);
        assertThat(cluster.nodes(Role.BROKER)).allMatch(node -> node.mixers().isEmpty());
        assertThat(cluster.ok(new Read.ListSpeakers(ROOM, "", 20)).air()).isEqualTo(Read.Air.ON_AIR);
    }

    @Test
    void aServerThatBundlesSendsThreeVoicesInAsFewDatagramsAsOne() {
        cluster = SimCluster.start(
                new Scale(
                        1,
                        3,
                        100,
                        List.of("east"),
                        0,
                        0,
                        0,
                        new Servers(Servers.DEFAULT.perMachine(), 3, 0, Servers.DEFAULT.shards())),
                1);
        Fan fan = open();
        for (int number = 0; number < 3; number++) {
            new Talker(number);
            run(7);
        }
        stage(0, 1, 2);
        run(2000);
        long before = sum(Role.VOICE, "audio_datagrams_total");
        long sinceNs = now();
        run(3000);

        assertThat(sum(Role.VOICE, "audio_datagrams_total") - before).isBetween(48L, 52L);
        for (int number = 0; number < 3; number++) {
            assertThat(fan.of(number).filter(heard -> heard.atNs > sinceNs))
                    .hasSizeBetween(147, 153)
                    .allMatch(heard -> heard.atNs - heard.saidNs < 60 * MS);
        }
    }

    @ParameterizedTest
    @EnumSource(RoomInfo.Handoff.class)
    void theOthersLoseNoFrameWhenAVoiceIsSwappedOrRemovedAndItIsNotHeardAfterTheAnswer(RoomInfo.Handoff handoff) {
        cluster.ok(new Write.CreateRoom(ROOM, List.of(), handoff, "", Tier.STANDARD));
        Fan fan = new Fan(Claims.Access.LISTENER, 150);
        IntStream.range(0, 3).forEach(Talker::new);
        stage(0, 1);
        run(3000);
        long sinceNs = now();

        stage(0, 2);
        long swappedNs = now();
        run(1000);
        cluster.ok(new Write.RemoveParticipant(ROOM, name(2)));
        long removedNs = now();
        run(1000);

        assertThat(fan.of(1)).isNotEmpty().allMatch(heard -> heard.atNs < swappedNs);
        assertThat(fan.of(2)).isNotEmpty().allMatch(heard -> heard.atNs < removedNs);
        assertThat(fan.of(0).filter(heard -> heard.saidNs > sinceNs && heard.saidNs <= sinceNs + 2000 * MS))
                .hasSize(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoiceThatIsTakenOffIsNotHeardAfterTheAnswerThoughABrokerHadNoWordOfIt(boolean wakesSoon) {
        Fan fan = open();
        IntStream.range(0, 2).forEach(Talker::new);
        stage(0, 1);
        run(2000);
        SimNode broker = cluster.nodes(Role.BROKER).getFirst();
        cluster.fleet().pause(broker.node());
        cluster.world()
                .after((wakesSoon ? 300 : 1600) * MS, () -> cluster.fleet().resume(broker.node()));

        stage(0);
        long answeredNs = now();
        run(3000);

        assertThat(fan.of(1)).allMatch(heard -> heard.atNs < answeredNs);
        assertThat(fan.hears()).containsExactly(0);
    }

    @Test
    void noTrackIsHeardFarAwayOnceALoneSuccessorIsHeardNearby() {
        Fan near = open();
        Fan far = new Fan(Claims.Access.LISTENER, 150);
        IntStream.range(0, 2).forEach(Talker::new);
        stage(0);
        run(3000);
        long sinceNs = now();
        cluster.ok(new Write.GrantFloor(ROOM, name(1)));
        run(1000);

        assertThat(near.plainFrames).isPositive();
        assertThat(far.of(0))
                .anyMatch(heard -> heard.saidNs > sinceNs)
                .allMatch(heard -> heard.atNs < near.firstPlainNs);
    }

    @Test
    void aMutedVoiceIsBackWithItsNextFrame() {
        Fan fan = open();
        new Talker(0);
        stage(0);
        run(1000);
        cluster.ok(new Write.SetStage(ROOM, List.of(new StageVoice(name(0), 0, true))));
        run(100);
        assertThat(fan.hears()).isEmpty();

        long sinceNs = now();
        stage(0);
        run(500);
        assertThat(fan.of(0).filter(heard -> heard.atNs > sinceNs))
                .hasSizeGreaterThanOrEqualTo(24)
                .allMatch(heard -> heard.atNs - heard.saidNs < 10 * MS);
    }

    @Test
    void theLongestPacketGetsThroughUnderTheLongestName() {
        Fan fan = open();
        String longest = "v".repeat(128);
        new Talker(0, longest).bytes = Frame.MAX_PAYLOAD_BYTES;
        cluster.ok(new Write.SetStage(ROOM, List.of(new StageVoice(longest))));
        run(1000);

        assertThat(fan.hears()).containsExactly(0);
    }

    @Test
    void aMainRoomsListenersGetTheMixAndItsVoicesGetTracks() {
        cluster.ok(new Write.CreateRoom(ROOM, List.of(), RoomInfo.Handoff.values()[0], "", Tier.MAIN));
        Fan fan = new Fan(Claims.Access.LISTENER, 0);
        Fan guest = new Fan(Claims.Access.SPEAKER, 0);
        new Talker(0).bytes = 0;
        stage(0);
        run(4000);

        assertThat(fan.plainFrames).isGreaterThan(100);
        assertThat(fan.trackFrames).isZero();
        assertThat(guest.plainFrames).isZero();
        assertThat(guest.trackFrames).isGreaterThan(100);
    }

    private Fan open() {
        cluster.ok(new Write.CreateRoom(ROOM));
        return new Fan(Claims.Access.LISTENER, 0);
    }

    private void stage(int... numbers) {
        cluster.ok(new Write.SetStage(
                ROOM,
                IntStream.of(numbers)
                        .mapToObj(number -> new StageVoice(name(number)))
                        .toList()));
    }

    private long sum(Role role, String counter) {
        return cluster.nodes(role).stream()
                .mapToLong(node -> node.process().counters().get(counter).value())
                .sum();
    }

    private static String name(int number) {
        return "voice-" + number;
    }

    private long now() {
        return cluster.world().nowNs();
    }

    private void run(long ms) {
        cluster.world().runFor(ms * MS);
    }

    private final class Talker {
        int db = -20;
        boolean statesLevel = true;

        /** 0 for true Opus. */
        int bytes = 40;

        private final int number;
        private final SimProcess device = cluster.client();
        private final SpeakerMachine machine;

        Talker(int number) {
            this(number, name(number));
        }

        Talker(int number, String name) {
            this.number = number;
            String token = cluster.token(name, ROOM, Claims.Access.SPEAKER);
            machine = device.run(
                    new SpeakerMachine(device, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {}));
            cluster.world().after(20 * MS, this::talk);
        }

        private void talk() {
            byte[] packet = bytes == 0
                    ? Encoder.silence()
                    : ByteBuffer.allocate(bytes)
                            .put(Encoder.silence()[0])
                            .put((byte) number)
                            .putLong(now())
                            .array();
            device.post(
                    () -> machine.send(packet, 20_000, device.nowNs(), statesLevel ? Track.level(db) : Track.NO_LEVEL));
            cluster.world().after(20 * MS, this::talk);
        }
    }

    private record Heard(int number, String name, long saidNs, long atNs) {}

    private final class Fan implements ListenerEvents {
        int plainFrames;
        int trackFrames;
        long firstPlainNs = Long.MAX_VALUE;
        private final List<Heard> heard = new ArrayList<>();

        /** Audio takes so long to reach it. */
        Fan(Claims.Access access, int delayMs) {
            SimProcess phone = cluster.client();
            if (delayMs > 0) {
                cluster.world()
                        .setNetwork((_, to, _, arrive) ->
                                arrive.accept(to.equals(phone.address()) ? delayMs * MS : MS / 10));
            }
            String token = cluster.token("fan-" + listeners++, ROOM, access);
            phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, this));
        }

        Stream<Heard> of(int number) {
            return heard.stream().filter(each -> each.number == number);
        }

        /** The voices of the next half second, each of which must be whole. */
        List<Integer> hears() {
            long sinceNs = now();
            run(500);
            List<Integer> frames = heard.stream()
                    .filter(each -> each.atNs > sinceNs)
                    .map(Heard::number)
                    .sorted()
                    .toList();
            List<Integer> voices = frames.stream().distinct().toList();
            assertThat(frames).hasSizeBetween(24 * voices.size(), 26 * voices.size());
            return voices;
        }

        @Override
        public boolean wantsVoices() {
            return true;
        }

        @Override
        public void onVoice(Voice voice, Frame frame) {
            trackFrames++;
            if (frame.payload().length >= 40) {
                heard.add(new Heard(
                        frame.payload()[1],
                        voice.participant(),
                        ByteBuffer.wrap(frame.payload()).getLong(2),
                        now()));
            }
        }

        @Override
        public void onFrame(Frame frame) {
            plainFrames++;
            firstPlainNs = Math.min(firstPlainNs, now());
        }
    }
}
