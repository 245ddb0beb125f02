package com.stagecast.relay.system.web;

import static com.stagecast.relay.system.hostile.Answers.statusOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.server.browser.WhepPlayer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.system.hostile.Mutator;
import com.stagecast.relay.system.hostile.Rogue;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The holder of one room's floor says whatever the wire can carry, and the show next door must not notice. */
@Slow
class HostileSpeakerTest {
    private static final String SIDE = "side";
    private static final DtlsIdentity IDENTITY = new DtlsIdentity();

    private Show show;
    private VoiceServer voice;
    private long grant;

    @BeforeEach
    void start() throws Exception {
        show = new Show(1, 3, "");
        voice = show.cluster.node(show.owner.name()).machine(VoiceServer.class);
        show.cluster.ok(new Write.CreateRoom(SIDE));
        grant = show.cluster.ok(new Write.GrantFloor(SIDE, "rogue")).floor().grant();
        show.run(500);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void framesWithAnyValuesCostAnotherRoomNothing(long seed) throws Exception {
        List<Frame> heard = listenToTheSide();
        Rogue rogue = takeTheFloor();
        Mutator mutator = new Mutator(seed);
        long sequence = statusOf(rogue).base();
        long mediaUs = 0;
        show.packets.clear();

        for (int round = 0; round < Mutator.rounds(1500); round++) {
            int durationUs = mutator.any(List.of(0, 1, 2500, 20_000, 20_000, 20_000, 120_000, 120_001));
            sequence += mutator.any(List.of(1, 1, 1, 1, 1, 2, -1, 200));
            mediaUs = mutator.any(List.of(mediaUs, mediaUs, mediaUs, mediaUs, 0L, 1L << 53, Long.MAX_VALUE));
            byte[] opus = mutator.any(List.of(new byte[] {0x78, 1, 2}, new byte[] {(byte) 0xfb, 3, 0, 0}));
            byte[] payload = mutator.any(List.of(opus, mutator.damage(opus), new byte[0], Arrays.copyOf(opus, 1100)));
            long captureNs = rogue.nowNs() + mutator.any(List.of(0L, 0L, -390 * Timing.MS, Timing.SECOND));
            int lifeUs = mutator.any(List.of(Frame.FULL_LIFE_US, Frame.FULL_LIFE_US, 50_000, 0));
            Writer out = SpeakMessage.FRAMES.start(new Writer());
            new Frame(grant, sequence, round % 50 == 0, mediaUs, durationUs, captureNs, lifeUs, Lane.B, 7, payload)
                    .write(out);
            rogue.say(rogue.address(), out.toBytes());
            mediaUs = Math.max(0, mediaUs + durationUs);
            show.run(4);
        }

        assertThat(show.gapMs()).isLessThan(100);
        assertThat(heard).hasSizeGreaterThan(100).allMatch(frame -> frame.durationUs() > 0);
    }

    @Test
    void aBugThatOneFrameReachesCostsTheRestOfItsDatagramNothing() {
        List<Integer> passed = new ArrayList<>();
        voice.local().watch(voice.mesh().catalog().room(SIDE).id(), frame -> {
            if (frame.payload().length == 1) {
                throw new UnsupportedOperationException("planted");
            }
            passed.add(frame.payload().length);
        });
        Rogue rogue = takeTheFloor();
        long base = statusOf(rogue).base();
        Writer out = SpeakMessage.FRAMES.start(new Writer());
        for (int i = 1; i <= 3; i++) {
            new Frame(grant, base + i, i == 1, i * 20_000L, 20_000, rogue.nowNs(), Lane.A, 0, new byte[i]).write(out);
        }
        rogue.say(rogue.address(), out.toBytes());

        assertThatThrownBy(() -> show.run(300)).hasMessage("planted");
        show.run(300);

        assertThat(passed).containsExactly(2, 3);
    }

    /** With a WHEP player and a native listener, whose frames it returns. */
    private List<Frame> listenToTheSide() throws Exception {
        Outcome outcome = new Outcome();
        String token = show.cluster.token("player", SIDE, Access.LISTENER);
        show.edges.on(show.owner).play(Show.CALLER, token, new Description(WhepPlayer.offer(IDENTITY, 2)), outcome);
        show.run(500);
        SimProcess browser = show.cluster.client();
        WhepPlayer player = browser.run(new WhepPlayer(browser, IDENTITY, 2, outcome.answer, (_, _, _, _, _) -> {}));
        show.edges.shakeHandsUntil(player::isSecured);

        List<Frame> heard = new ArrayList<>();
        SimProcess phone = show.cluster.client();
        String ownToken = show.cluster.token("native", SIDE, Access.LISTENER);
        phone.run(new ListenerMachine(phone, show.cluster.relay(), ownToken, ListenerOptions.DEFAULT, heard::add));
        show.run(1000);
        return heard;
    }

    private Rogue takeTheFloor() {
        Catalog catalog = voice.mesh().catalog();
        String token = show.cluster.token("rogue", SIDE, Access.SPEAKER);
        Rogue rogue = new Rogue(
                show.cluster,
                catalog.broker(catalog.room(SIDE), Lane.A).addressOf(Role.BROKER),
                Dialer.Greeting.withToken(new SpeakMessage.Hello(token, new byte[0], 1, false, 0).toBytes()),
                1);
        Writer clock =
                SpeakMessage.CLOCK.start(new Writer()).u64(statusOf(rogue).askedNs());
        rogue.say(rogue.address(), clock.varint(rogue.nowNs() / 1000).toBytes());
        show.run(500);
        return rogue;
    }

    private static final class Outcome implements Client {
        String answer;

        @Override
        public void onOpened(Session session, String text) {
            answer = text;
        }

        @Override
        public void onEnded(Reason reason, int retryMs) {}
    }
}
