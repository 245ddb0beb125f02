package com.stagecast.relay.system.hostile;

import static com.stagecast.relay.protocol.speak.SendResult.ACCEPTED;
import static com.stagecast.relay.protocol.speak.SendResult.NO_FLOOR;
import static com.stagecast.relay.protocol.speak.SendResult.TOO_FAST;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.speak.Supply;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker holds a speaker to the limits that the SDK keeps by itself. */
class HostileMessagesTest {
    private final SimCluster cluster = SimCluster.start(Scale.of(1, 2, 100), 1);
    private final Catalog catalog =
            cluster.nodes(Role.BROKER).getFirst().machine(Broker.class).catalog();
    private long sessions;
    private long number;

    @BeforeEach
    void openRoom() {
        cluster.ok(new Write.CreateRoom("final"));
        cluster.ok(new Write.GrantFloor("final", "ann"));
        cluster.world().runFor(SECOND);
    }

    @Test
    void anotherSpeakersGrantGetsItNoFloor() {
        Rogue bo = connect("bo");

        send(bo, OutgoingMessage.of("score", "9:0"));

        assertThat(receipts(bo)).containsExactly(NO_FLOOR);
    }

    @Test
    void whatNoRoomTakesIsDropped() {
        Rogue ann = connect("ann");

        send(ann, OutgoingMessage.of("stagecast.listeners", "9"));
        send(ann, OutgoingMessage.of("", "9"));
        send(ann, OutgoingMessage.of("large", new byte[1025]));
        send(ann, OutgoingMessage.of("old", "9").capturedAt(Long.MIN_VALUE / 4));
        send(ann, OutgoingMessage.of("good", "9"));

        assertThat(receipts(ann)).containsExactly(ACCEPTED);
    }

    @Test
    void aNewConnectionBringsNoNewAllowance() {
        Rogue ann = connect("ann");
        for (int i = 0; i < 9; i++) {
            send(ann, OutgoingMessage.of("t", new byte[1024]));
        }
        Rogue again = connect("ann");

        send(again, OutgoingMessage.of("t", new byte[1024]));

        assertThat(receipts(ann)).hasSize(9).containsOnly(ACCEPTED);
        assertThat(receipts(again)).containsExactly(TOO_FAST);
    }

    @Test
    void itCannotRetainMoreThanTheLimit() {
        Rogue ann = connect("ann");

        for (int i = 0; i <= RoomMessage.MAX_RETAINED; i++) {
            send(ann, OutgoingMessage.of("topic " + i, "x").retained());
        }

        assertThat(receipts(ann).indexOf(TOO_FAST)).isEqualTo(RoomMessage.MAX_RETAINED);
    }

    /** It would take any flag for leave to send less. */
    @Test
    void aReleasedAppIsNotToldOfMessages() {
        Rogue ann = connect("ann");

        say(ann, new SpeakMessage.Ping(0, Supply.IN_TIME, false, false).write(new Writer()));

        assertThat(SpeakMessage.Status.read(bodies(ann, SpeakMessage.STATUS).getLast())
                        .takesMessages())
                .isFalse();
    }

    private Rogue connect(String participant) {
        String token = cluster.token(participant, "final", Claims.Access.SPEAKER);
        Rogue rogue = new Rogue(
                cluster,
                catalog.broker(catalog.room("final"), Lane.A).addressOf(Role.BROKER),
                Dialer.Greeting.withToken(new SpeakMessage.Hello(token, new byte[0], ++sessions, true, 0).toBytes()),
                sessions);
        long askedNs = SpeakMessage.Status.read(
                        bodies(rogue, SpeakMessage.STATUS).getLast())
                .askedNs();
        say(rogue, SpeakMessage.CLOCK.start(new Writer()).u64(askedNs).varint(rogue.nowNs() / 1000));
        return rogue;
    }

    private void send(Rogue rogue, OutgoingMessage message) {
        long grant = catalog.room("final").floor().grant();
        say(
                rogue,
                new SpeakMessage.Send(grant, ++number, rogue.nowNs(), message, SpeakMessage.Retention.UNSAID)
                        .write(new Writer()));
    }

    private void say(Rogue rogue, Writer message) {
        rogue.say(rogue.address(), message.toBytes());
        cluster.world().runFor(5 * MS);
    }

    private static List<SendResult> receipts(Rogue rogue) {
        return bodies(rogue, SpeakMessage.RECEIPT).stream()
                .map(in -> SpeakMessage.Receipt.read(in).result())
                .toList();
    }

    private static List<Reader> bodies(Rogue rogue, SpeakMessage type) {
        return rogue.answers.stream()
                .map(Reader::new)
                .filter(in -> in.u8() == type.tag())
                .toList();
    }
}
