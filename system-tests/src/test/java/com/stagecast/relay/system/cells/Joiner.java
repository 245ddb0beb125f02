package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.control.registry.fleet.Joiners;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stands in for the process around a joined server, which calls the registry as it starts and when it is ready. */
final class Joiner {
    private Joiner() {}

    static Node describe(Address address, String cell, int seats) {
        String name = Joined.nameOf(Arrays.copyOf(address.toString().getBytes(UTF_8), Keys.BYTES));
        return new Node(name, List.of(Role.VOICE), cell, Lane.A, false, "", "", address, seats, 0);
    }

    /** Asks for all at the same moment, each through the next member of the registry. */
    static List<Answer<Node>> enrol(
            Show show, List<Node> servers, Joiners.Phase phase, @Nullable RefusedException tokenFault) {
        List<SimNode> members = show.cluster.nodes(Role.REGISTRY);
        List<Answer<Node>> answers = new ArrayList<>();
        for (int i = 0; i < servers.size(); i++) {
            SimNode member = members.get(i % members.size());
            Node server = servers.get(i);
            member.process()
                    .post(() -> member.machine(Registry.class)
                            .joiners()
                            .enrol(server, show.levels, phase, tokenFault, answers::add));
        }
        show.cluster.world().runUntil(() -> answers.size() == servers.size(), 10 * SECOND);
        return answers;
    }

    static List<Node> enrolled(Show show, List<Node> servers, Joiners.Phase phase) {
        List<Answer<Node>> answers = enrol(show, servers, phase, null);
        assertThat(answers).hasSameSizeAs(servers).allMatch(Answer.Ok.class::isInstance);
        return answers.stream()
                .map(answer -> ((Answer.Ok<Node>) answer).value())
                .toList();
    }

    /** Enrols and starts servers, each on a machine of its own, and runs until they take listeners. */
    static List<Node> join(Show show, int count, String cell, int seats) {
        List<Node> asked = Stream.generate(() -> describe(show.cluster.freshAddress(), cell, seats))
                .limit(count)
                .toList();
        List<Node> servers = enrolled(show, asked, Joiners.Phase.STARTING).stream()
                .map(server -> server.withDrain(0))
                .toList();
        for (Node server : servers) {
            Node adopted = show.cluster.layout().adopt(server);
            show.cluster.node(adopted.name()).setLevels(show.levels);
            show.cluster.fleet().start(adopted);
        }
        show.runFor(SECOND);
        enrolled(show, asked, Joiners.Phase.SERVING);
        show.runFor(SECOND);
        return servers;
    }
}
