package com.stagecast.relay.system.hostile;

import static com.stagecast.relay.system.hostile.Answers.joined;
import static com.stagecast.relay.system.hostile.Answers.lastReply;
import static com.stagecast.relay.system.hostile.Answers.refusalOfListener;
import static com.stagecast.relay.system.hostile.Answers.refusalOfSpeaker;
import static com.stagecast.relay.system.hostile.Answers.statusOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.testing.Slow;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Clients of their own making, which go on using a ticket or a pass that the SDK would have given up. */
class KeptCredentialsTest {
    private static final String ROOM = "final";
    private static final byte[] NONE = {};
    private static final Request PING = new Request.Ping(1, false, 0, "", "", 0);

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 4, 100), 1);
    private long sessions;

    KeptCredentialsTest() {
        cluster.ok(new Write.CreateRoom(ROOM));
        run(1);
    }

    @Test
    void aReplacedDevicesTicketEndsAtEveryServerOfItsCell() {
        Ticket ticket = joined(join(0, "ann")).ticket();
        Rogue standby = withTicket(1, ticket);
        assertThat(lastReply(standby)).isInstanceOf(Reply.Welcome.class);

        Rogue second = join(2, "ann");
        Ticket newer = joined(second).ticket();
        say(second, new Request.Ping(1, true, 0, "", "", 0));
        run(1);

        assertThat(refusalOfListener(standby)).isEqualTo(Reason.REPLACED);
        for (int server = 0; server < 4; server++) {
            assertThat(refusalOfListener(withTicket(server, ticket))).isEqualTo(Reason.REPLACED);
        }
        assertThat(lastReply(withTicket(1, newer))).isInstanceOf(Reply.Welcome.class);
    }

    @Test
    @Slow
    void aStandbyEndsWithItsTicketAndNeitherRenewsItNorTakesAnothers() {
        Ticket ticket = joined(join(0, "ann")).ticket();
        Rogue standby = withTicket(1, ticket);

        for (int second = 0; second < 290; second += 5) {
            say(standby, PING, new Request.Cover(Mark.NONE, 0), new Request.Renew());
            run(5);
        }
        assertThat(lastReply(standby)).isInstanceOf(Reply.Pong.class);
        Request othersTicket = new Request.Show(joined(join(0, "bob")).ticket().sealed());
        for (int second = 0; second < 12; second++) {
            say(standby, PING, othersTicket, new Request.Show(ticket.sealed()));
            run(1);
        }

        assertThat(refusalOfListener(standby)).isEqualTo(Reason.TOKEN_EXPIRED);
        assertThat(refusalOfListener(withTicket(2, ticket))).isEqualTo(Reason.TOKEN_EXPIRED);
        assertThat(standby.answers).noneMatch(answer -> Reply.read(new Reader(answer)) instanceof Reply.Renewed);
    }

    @Test
    void askingOftenBringsFewSignatures() {
        Rogue seat = join(0, "ann");
        for (int i = 0; i < 30; i++) {
            say(seat, PING, new Request.Renew());
            cluster.world().runFor(100 * Timing.MS);
        }

        assertThat(seat.answers)
                .filteredOn(answer -> Reply.read(new Reader(answer)) instanceof Reply.Renewed)
                .hasSize(2);
    }

    @Test
    void aRemovedSpeakersPassDoesNotOpenTheRoomThatTookItsRoomsName() {
        String token = expiring("ann", Access.SPEAKER);
        byte[] pass = statusOf(speak(token, NONE)).pass();
        run(10);
        cluster.ok(new Write.RemoveParticipant(ROOM, "ann"));
        run(1);
        assertThat(refusalOfSpeaker(speak(token, pass))).isEqualTo(Reason.REMOVED);

        cluster.ok(new Write.EndRoom(ROOM));
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "ann"));
        run(1);

        assertThat(refusalOfSpeaker(speak(token, pass))).isEqualTo(Reason.ROOM_ENDED);
        assertThat(refusalOfSpeaker(speak(token, NONE))).isEqualTo(Reason.TOKEN_EXPIRED);
    }

    @Test
    void aPassLastsFiveMinutesAndItsDateCannotBeChanged() {
        String token = expiring("ann", Access.SPEAKER);
        byte[] pass = statusOf(speak(token, NONE)).pass();
        run(290);
        byte[] renewed = statusOf(speak(token, pass)).pass();
        run(15);
        byte[] redated = Arrays.copyOf(renewed, renewed.length);
        System.arraycopy(pass, pass.length - 16, redated, redated.length - 16, 16);

        assertThat(List.of(refusalOfSpeaker(speak(token, pass)), refusalOfSpeaker(speak(token, redated))))
                .containsOnly(Reason.TOKEN_EXPIRED);
        assertThat(statusOf(speak(token, renewed)).pass()).isNotEqualTo(renewed);
    }

    private void run(long seconds) {
        cluster.world().runFor(seconds * Timing.SECOND);
    }

    /** Refused from five seconds on. */
    private String expiring(String participant, Access access) {
        long nowMs = cluster.wallMs();
        return cluster.token(new Claims(participant, ROOM, access, nowMs - 600_000, nowMs - Claims.LEEWAY_MS + 5000));
    }

    private Rogue join(int server, String participant) {
        JoinRequest request = new JoinRequest(expiring(participant, Access.LISTENER), NONE);
        Rogue rogue = dial(voice(server), Dialer.Greeting.withToken(request.toBytes()));
        cluster.world().runUntil(() -> !(lastReply(rogue) instanceof Reply.Pending), Timing.SECOND);
        return rogue;
    }

    private Rogue withTicket(int server, Ticket ticket) {
        return dial(voice(server), Dialer.Greeting.withTicket(ticket, NONE));
    }

    private Rogue speak(String token, byte[] pass) {
        Catalog catalog =
                cluster.nodes(Role.BROKER).getFirst().machine(Broker.class).catalog();
        return dial(
                catalog.broker(catalog.room(ROOM), Lane.A).addressOf(Role.BROKER),
                Dialer.Greeting.withToken(new SpeakMessage.Hello(token, pass, 1, false, 0).toBytes()));
    }

    private Rogue dial(Address server, Dialer.Greeting greeting) {
        return new Rogue(cluster, server, greeting, ++sessions);
    }

    private Address voice(int index) {
        return cluster.nodes(Role.VOICE).get(index).node().addressOf(Role.VOICE);
    }

    private static void say(Rogue rogue, Request... requests) {
        for (Request request : requests) {
            rogue.say(rogue.address(), request.write(new Writer()).toBytes());
        }
    }
}
