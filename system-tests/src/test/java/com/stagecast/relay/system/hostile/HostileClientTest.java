package com.stagecast.relay.system.hostile;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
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
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.speak.Supply;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients of the native protocol that lie, beside a caster and a fan who must not notice. */
class HostileClientTest {
    private static final String ROOM = "final";
    private static final byte[] NONE = {};

    private final SimCluster cluster = SimCluster.start(Scale.of(2, 2, 100), 1);
    private final World world = cluster.world();
    private final Mutator mutator = new Mutator(1);
    private final Bystanders bystanders = new Bystanders();
    private final SimProcess casterDevice = cluster.client();
    private final List<Long> spoken = new ArrayList<>();
    private final List<Long> heard = new ArrayList<>();
    private Tap tap = (_, _, _) -> {};
    private long sessions;

    private interface Tap {
        void onCarried(Address from, Address to, byte[] datagram);
    }

    @BeforeEach
    void startShow() {
        world.setNetwork((from, to, datagram, arriveAfterNs) -> {
            bystanders.onCarried(from, to, datagram);
            tap.onCarried(from, to, datagram);
            arriveAfterNs.accept(MS);
        });
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "caster"));
        cluster.ok(new Write.CreateRoom("side"));
        SimProcess phone = cluster.client();
        phone.run(new ListenerMachine(
                phone,
                cluster.relay(),
                cluster.token("fan", ROOM, Access.LISTENER),
                ListenerOptions.DEFAULT,
                frame -> heard.add(frame.sequence())));
        world.runFor(SECOND);
        String token = cluster.token("caster", ROOM, Access.SPEAKER);
        SpeakerMachine caster = casterDevice.run(new SpeakerMachine(
                casterDevice, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {}));
        world.runFor(SECOND);
        talk(caster);
    }

    @AfterEach
    void theFanHeardTheCasterAndNothingElse() {
        world.runFor(SECOND);
        assertThat(spoken.subList(0, heard.size())).isEqualTo(heard);
        assertThat(heard).hasSizeGreaterThan(spoken.size() - 3);
    }

    @Test
    void aListenersNonsenseHarmsNobodyAndAmplifiesNothing() {
        List<byte[]> requests = Stream.of(
                        new Request.Ping(1, true, 63, "voice", "", 50),
                        new Request.Resend(Mark.NONE, Mark.LAST),
                        new Request.Cover(Mark.NONE, 0),
                        new Request.Rest(),
                        new Request.Warn(Mark.NONE),
                        new Request.Proof(1, Mark.FIRST))
                .map(request -> request.write(new Writer()).toBytes())
                .toList();
        for (int visit = 0; visit < Mutator.rounds(20); visit++) {
            Rogue rogue = listener(0, cluster.token("rogue", ROOM, Access.LISTENER), NONE);
            babble(rogue, () -> requests);
        }
        assertThat(bystanders.receivedBytes()).isPositive();
    }

    @Test
    void aSpeakersNonsenseHarmsNobodyAndAmplifiesNothing() {
        for (int visit = 0; visit < Mutator.rounds(20); visit++) {
            String name = "rogue " + visit;
            long grant = cluster.ok(new Write.GrantFloor("side", name)).floor().grant();
            String room = visit % 4 == 0 ? ROOM : "side";
            Rogue rogue = speaker(room, cluster.token(name, room, Access.SPEAKER), NONE, ++sessions);
            SpeakMessage.Status status = statusOf(rogue);
            rogue.say(
                    rogue.address(),
                    SpeakMessage.CLOCK
                            .start(new Writer())
                            .u64(status.askedNs())
                            .varint(rogue.nowNs() / 1000)
                            .toBytes());
            long[] sequence = {status.base()};
            babble(rogue, () -> {
                Writer withHoles = SpeakMessage.FRAMES.start(new Writer());
                for (int i = 0; i < 10; i++) {
                    sequence[0] += 2;
                    new Frame(grant, sequence[0], false, 0, 20_000, rogue.nowNs(), Lane.A, 0, NONE).write(withHoles);
                }
                return List.of(
                        withHoles.toBytes(),
                        new SpeakMessage.Ping(0, Supply.IN_TIME, false, false)
                                .write(new Writer())
                                .toBytes());
            });
        }
        assertThat(bystanders.receivedBytes()).isPositive();
    }

    @Test
    void aSpeakerCannotTakeOverAnothersSessionNumber() {
        Map<Address, Long> sessionAt = new HashMap<>();
        tap = (from, to, datagram) -> {
            if (from.equals(casterDevice.address()) && datagram[0] == Datagram.SEALED) {
                sessionAt.put(to, ByteBuffer.wrap(datagram).getLong(1));
            }
        };
        world.runFor(2 * Acceptor.COOKIE_PERIOD_NS); // until the brokers have forgotten the caster's hellos
        Map<Address, Long> overheard = Map.copyOf(sessionAt);
        Dialer.Greeting greeting = speakerGreeting(cluster.token("rogue", "side", Access.SPEAKER), NONE);

        assertThat(overheard).hasSize(2);
        overheard.forEach((broker, session) -> assertThat(new Rogue(cluster, broker, greeting, session).answers)
                .isEmpty());
    }

    @Test
    void replayingAllThatTheCasterSendsChangesNothing() {
        Set<byte[]> replayed = Collections.newSetFromMap(new IdentityHashMap<>());
        Address elsewhere = bystanders.add(cluster);
        tap = (from, to, datagram) -> {
            if (from.equals(casterDevice.address()) && replayed.add(datagram)) {
                for (long delayNs : new long[] {MS, 300 * MS, 3 * SECOND}) {
                    world.after(delayNs, () -> world.send(from, to, datagram));
                    world.after(delayNs, () -> world.send(elsewhere, to, datagram));
                }
            }
        };
        world.runFor(5 * SECOND);

        assertThat(replayed).hasSizeGreaterThan(500);
        assertThat(bystanders.receivedBytes()).isZero();
    }

    @Test
    void aCasterWhoHasMovedIsSentNothingAtTheOldAddressOnceTheNewOneHasAnswered() {
        Address old = casterDevice.address();
        casterDevice.moveTo(cluster.freshAddress());
        world.runFor(300 * MS);
        List<Address> receivers = new ArrayList<>();
        tap = (_, to, _) -> receivers.add(to);

        cluster.ok(new Write.RemoveParticipant(ROOM, "troll")); // of which brokers tell speakers unasked
        world.runFor(SECOND);

        assertThat(receivers).contains(casterDevice.address()).doesNotContain(old);
    }

    @Test
    void noBadTokenOpensASession() {
        long nowMs = cluster.wallMs();
        Minter foreign = new Minter(SigningKey.generate(new Random(9)));
        for (Access access : List.of(Access.LISTENER, Access.SPEAKER)) {
            Map<String, Reason> refusals = Map.of(
                    "",
                    Reason.BAD_TOKEN,
                    foreign.mint(new Claims("rogue", ROOM, access, nowMs, nowMs + 60_000)),
                    Reason.BAD_TOKEN,
                    expired("rogue", ROOM, access),
                    Reason.TOKEN_EXPIRED,
                    cluster.token("rogue", ROOM, Access.ADMIN),
                    Reason.WRONG_ROLE,
                    cluster.token("rogue", "nowhere", access),
                    Reason.NO_SUCH_ROOM);
            refusals.forEach((token, reason) -> assertThat(
                            access == Access.LISTENER
                                    ? refusalOfListener(listener(0, token, NONE))
                                    : refusalOfSpeaker(speaker(ROOM, token, NONE, ++sessions)))
                    .isEqualTo(reason));
        }
        assertThat(refusalOfSpeaker(speaker(ROOM, cluster.token("caster", ROOM, Access.LISTENER), NONE, ++sessions)))
                .isEqualTo(Reason.WRONG_ROLE);
    }

    @Test
    void aReceiptOrAPassExcusesOnlyItsOwnersExpiredToken() {
        long lastMs = cluster.wallMs() - Claims.LEEWAY_MS + 2000;
        String token = cluster.token(new Claims("ann", "side", Access.LISTENER, 0, lastMs));
        byte[] receipt = joined(listener(0, token, NONE)).receipt();
        world.runFor(3 * SECOND);
        byte[] pass = statusOf(speaker("side", cluster.token("ann", "side", Access.SPEAKER), NONE, ++sessions))
                .pass();

        assertThat(List.of(
                        refusalOfListener(listener(0, expired("bob", "side", Access.LISTENER), receipt)),
                        refusalOfListener(listener(0, expired("ann", "side", Access.LISTENER), receipt)),
                        refusalOfListener(listener(0, expired("ann", ROOM, Access.LISTENER), receipt)),
                        refusalOfSpeaker(speaker(ROOM, expired("caster", ROOM, Access.SPEAKER), pass, ++sessions))))
                .containsOnly(Reason.TOKEN_EXPIRED);
        assertThat(joined(listener(0, token, receipt))).isNotNull();
    }

    @Test
    void aTicketIsGoodOnlyWholeAndInItsOwnCell() {
        Ticket ticket = joined(listener(0, cluster.token("ann", ROOM, Access.LISTENER), NONE))
                .ticket();

        assertThat(withTicket(voice(3), ticket).answers).isEmpty();
        assertThat(withTicket(broker(ROOM), ticket).answers).isEmpty();
        assertThat(withTicket(voice(1), new Ticket(ticket.sealed(), new byte[32])).answers)
                .isEmpty();
        assertThat(withTicket(voice(1), ticket).answers).isNotEmpty();
    }

    /** Says these things, whole or damaged, from its own address or a bystander's. */
    private void babble(Rogue rogue, Supplier<List<byte[]>> messages) {
        Address bystander = bystanders.add(cluster);
        for (int i = 0; i < 100; i++) {
            byte[] message = mutator.any(messages.get());
            Address from = mutator.any(List.of(rogue.address(), bystander, bystanders.add(cluster)));
            rogue.say(from, i % 4 == 0 ? message : mutator.damage(message));
            world.runFor(5 * MS);
        }
    }

    private Rogue listener(int server, String token, byte[] receipt) {
        Rogue rogue = new Rogue(
                cluster,
                voice(server),
                Dialer.Greeting.withToken(new JoinRequest(token, receipt).toBytes()),
                ++sessions);
        world.runUntil(() -> !(lastReply(rogue) instanceof Reply.Pending), SECOND);
        return rogue;
    }

    private Rogue speaker(String room, String token, byte[] pass, long session) {
        return new Rogue(cluster, broker(room), speakerGreeting(token, pass), session);
    }

    private Rogue withTicket(Address server, Ticket ticket) {
        return new Rogue(cluster, server, Dialer.Greeting.withTicket(ticket, NONE), ++sessions);
    }

    private String expired(String participant, String room, Access access) {
        return cluster.token(new Claims(participant, room, access, 0, cluster.wallMs() - 2 * Claims.LEEWAY_MS));
    }

    private Address voice(int index) {
        return cluster.nodes(Role.VOICE).get(index).node().addressOf(Role.VOICE);
    }

    private Address broker(String room) {
        Catalog catalog =
                cluster.nodes(Role.BROKER).getFirst().machine(Broker.class).catalog();
        return catalog.broker(catalog.room(room), Lane.A).addressOf(Role.BROKER);
    }

    private void talk(SpeakerMachine caster) {
        casterDevice.post(() -> spoken.add(
                caster.send(new byte[8], 20_000, casterDevice.nowNs()).sequence()));
        world.after(20 * MS, () -> talk(caster));
    }

    private static Dialer.Greeting speakerGreeting(String token, byte[] pass) {
        return Dialer.Greeting.withToken(new SpeakMessage.Hello(token, pass, 1, false, 0).toBytes());
    }
}
