package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.listen.SpeakerState.ROLL_CALL_NS;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A registry of one member, and two brokers whose roll calls the test makes. */
class RollsTest {
    private static final List<Node> NODES =
            List.of(node(1, Role.REGISTRY, Lane.A), node(2, Role.BROKER, Lane.A), node(3, Role.BROKER, Lane.B));

    private final Map<Mesh, List<Census.Present>> there = new HashMap<>();
    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final NodeContext member = context(NODES.getFirst());
    private final Registry registry = new Registry(member, state -> new SoloLog(member.env(), state));

    @Test
    void losesNobodyWhomOnlyACrowdedBrokerGoesOnNaming() {
        ((SimProcess) member.env()).run(registry);
        Mesh crowded = broker(NODES.get(1));
        Mesh other = broker(NODES.get(2));
        world.runFor(2 * SECOND);
        long room = ok(new Write.CreateRoom("final")).id();
        there.put(crowded, List.of(present(room, "guest", 8)));

        for (int roll = 0; roll < 60; roll++) {
            call(crowded, room, 8, roll % 8 == 0);
            call(other, room, 1, roll <= 32);
            world.runFor(ROLL_CALL_NS);
        }

        assertThat(ok(new Read.ListEvents("final", 0, 100)).events())
                .extracting(Event::type)
                .containsExactly(Event.Type.ROOM_CREATED, Event.Type.SPEAKER_CONNECTED);
    }

    @Test
    void losesNobodyWhosePartOfTheCallKeepsGettingLost() {
        IntConsumer callWith = connectGuestsAndLoseEachFullPart(1);
        callWith.accept(15);
        assertThat(lost()).isZero();

        callWith.accept(0);
        assertThat(lost()).isEqualTo(15);
    }

    @Test
    void losesNobodyAtACrowdedBrokerWhoseOtherCallsComeWhole() {
        connectGuestsAndLoseEachFullPart(4).accept(15);

        assertThat(lost()).as("guests who are still there").isZero();
    }

    @Test
    void noticesADepartureThoughNoCallComesWhole() {
        connectGuestsAndLoseEachFullPart(1).accept(14);

        assertThat(lost()).as("the guest who has left").isEqualTo(1);
    }

    @Test
    void noticesOneAtACrowdedBrokerIfOnlySomeCallsComeWhole() {
        connectGuestsAndLoseEachFullPart(4).accept(14);

        assertThat(ok(new Read.ListSpeakers("final", "", 100)).speakers())
                .extracting(Read.Speaker::participant)
                .noneMatch(name -> name.endsWith("14"));
    }

    /** Returns what makes twenty more calls, of so many of the 15 guests. */
    private IntConsumer connectGuestsAndLoseEachFullPart(int wait) {
        ((SimProcess) member.env()).run(registry);
        List<Mesh> brokers = List.of(broker(NODES.get(1)), broker(NODES.get(2)));
        world.runFor(2 * SECOND);
        long room = ok(new Write.CreateRoom("final")).id();
        callTwentyTimes(brokers, room, wait, 15);

        world.setNetwork((_, _, datagram, arrive) -> {
            if (datagram.length < 1000) { // which the second of a call's two is
                arrive.accept(MS);
            }
        });
        return guests -> callTwentyTimes(brokers, room, wait, guests);
    }

    private void callTwentyTimes(List<Mesh> brokers, long room, int wait, int guests) {
        for (int i = 0; i < 20; i++) {
            for (Mesh broker : brokers) {
                Census roll = new Census(broker.links(Role.REGISTRY));
                there.put(
                        broker,
                        IntStream.range(0, guests)
                                .mapToObj(guest -> present(room, "a-long-name-".repeat(8) + guest, wait))
                                .toList());
                if (i % wait == 0) {
                    there.get(broker).forEach(roll::add);
                }
                roll.finish();
            }
            world.runFor(ROLL_CALL_NS);
        }
    }

    private long lost() {
        return ok(new Read.ListEvents("final", 0, 100)).events().stream()
                .filter(event -> event.type() == Event.Type.SPEAKER_LOST)
                .count();
    }

    private static Census.Present present(long room, String name, int wait) {
        return new Census.Present(room, name, Census.Sound.IN_TIME, 0, wait, List.of());
    }

    private void call(Mesh broker, long room, int wait, boolean namesTheGuest) {
        Census roll = new Census(broker.links(Role.REGISTRY));
        if (namesTheGuest) {
            roll.add(present(room, "guest", wait));
        }
        roll.finish();
    }

    private <A> A ok(Request<A> request) {
        List<Answer<A>> answers = new ArrayList<>();
        member.env().post(() -> registry.call("", request, answers::add));
        world.runUntil(() -> !answers.isEmpty(), 5 * SECOND);
        return ((Answer.Ok<A>) answers.getFirst()).value();
    }

    private Mesh broker(Node node) {
        NodeContext context = context(node);
        Mesh mesh = new Mesh(context, Role.BROKER);
        mesh.on(
                Topic.CENSUS,
                (from, in) -> Census.read(in, line -> {
                    if (!(line instanceof Census.Query query)) {
                        return;
                    }
                    Census.Line answer = there.getOrDefault(mesh, List.of()).stream()
                            .filter(each -> each.participant().equals(query.participant()))
                            .map(Census.Line.class::cast)
                            .findAny()
                            .orElse(new Census.Absent(query.room(), query.participant()));
                    new Census(List.of(from)).add(answer).finish();
                }));
        return ((SimProcess) context.env()).run(mesh);
    }

    private NodeContext context(Node node) {
        Keyring keys = new Keyring(Provision.of(clusterKey, node));
        return new NodeContext(world.spawn(node.addressOf(node.roles().getFirst())), node, keys, NODES, (_, _) -> null);
    }

    private static Node node(int number, Role role, Lane lane) {
        return new Node(
                "node-" + number, List.of(role), "", lane, false, "", "m" + number, Address.ipv4(number, 7000), 10, 0);
    }
}
