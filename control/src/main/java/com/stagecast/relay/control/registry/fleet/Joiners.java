package com.stagecast.relay.control.registry.fleet;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.Role;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a server that joins, renews its identity or leaves. Call it on the registry's thread. */
public final class Joiners {
    /** So that one cell's token cannot fill the catalog of all. Members that admit servers at the same moment may each reach it. */
    public static final int MOST_IN_A_CELL = 256;

    /** Of callers with neither a good token nor a known name. Each costs a read through the log before it is refused. */
    private static final int MOST_STRANGERS = 16;

    private final RegistryState state;
    private final Catalog catalog;
    private final Operations registry;
    private final Lapses lapses;
    private final List<Node> beingAdded = new ArrayList<>();
    private int strangers;

    /** What a server says of itself. */
    public enum Phase {
        STARTING,
        SERVING,
        LEAVING,
        /** Its process is ending. It tells every member so. */
        GONE
    }

    public Joiners(RegistryState state, Operations registry, Lapses lapses) {
        this.lapses = lapses;
        this.state = state;
        this.catalog = state.catalog();
        this.registry = registry;
    }

    /**
     * Answers with the server as the catalog lists it. Only one that is not listed needs a token.
     *
     * @param asked has no region, and no machine unless its operator has named one
     * @param tokenFault why its token does not let it join, or null if it does
     */
    public void enrol(
            Node asked,
            Levels levels,
            Phase phase,
            @Nullable RefusedException tokenFault,
            Consumer<Answer<Node>> done) {
        int stranger = tokenFault != null && catalog.node(asked.name()) == null ? 1 : 0;
        if (strangers + stranger > MOST_STRANGERS) {
            done.accept(new Answer.Failed<>(Problem.OVERLOADED, "too many servers are asking without a good token"));
            return;
        }
        strangers += stranger;
        // A member that is behind would refuse a listed server, or give keys to a removed one.
        registry.call("", new Read.ListRooms("", 1), caughtUp -> {
            strangers -= stranger;
            try {
                if (caughtUp instanceof Answer.Failed<?> failed) {
                    throw new RefusedException(failed.problem(), failed.message());
                }
                requireNotRemoved(asked.name());
                Node listed = catalog.node(asked.name());
                if (listed != null) {
                    renew(listed, phase, done);
                } else if (tokenFault != null) {
                    throw tokenFault;
                } else if (phase == Phase.LEAVING || phase == Phase.GONE) {
                    throw new RefusedException(Problem.NOT_FOUND, "a server that is leaving does not join again");
                } else {
                    requireFit(levels, asked.cell());
                    // One that a restore has lost has listeners, whom a deadline that is past would cut off.
                    add(placed(asked).withDrain(phase == Phase.SERVING ? 0 : Joined.STARTING), done);
                }
            } catch (RefusedException e) {
                done.accept(e.toAnswer());
            }
        });
    }

    private void renew(Node server, Phase phase, Consumer<Answer<Node>> done) {
        if (phase == Phase.GONE) {
            lapses.onGoodbye(server.name());
        }
        if (phase == Phase.SERVING && server.drainByMs() == Joined.STARTING) {
            write(new Write.CancelDrain(Write.Target.NODE, server.name()), server.withDrain(0), done);
        } else if (phase == Phase.LEAVING && server.drainByMs() == 0) {
            write(new Write.Drain(Write.Target.NODE, server.name(), Node.LEAVES_WITHIN_MS, true), server, done);
        } else {
            done.accept(new Answer.Ok<>(server));
        }
    }

    private void add(Node server, Consumer<Answer<Node>> done) {
        long others = Stream.concat(catalog.nodes().stream(), beingAdded.stream())
                .filter(node -> node.cell().equals(server.cell()))
                .map(Node::name)
                .filter(name -> Joined.isName(name) && !name.equals(server.name()))
                .distinct()
                .count();
        if (others >= MOST_IN_A_CELL) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    server.cell() + " has " + MOST_IN_A_CELL + " joined servers already. Join another cell");
        }
        beingAdded.add(server);
        write(new Write.PutNode(server), server, answer -> {
            beingAdded.remove(server);
            done.accept(answer);
        });
    }

    private void write(Write<Write.Change> write, Node result, Consumer<Answer<Node>> done) {
        registry.call(
                "",
                write,
                answer -> done.accept(
                        answer instanceof Answer.Failed<?> failed
                                ? new Answer.Failed<>(failed.problem(), failed.message())
                                : new Answer.Ok<>(result)));
    }

    private void requireFit(Levels levels, String cell) {
        String trouble = levels.trouble(catalog.level(Level.CLUSTER), catalog.level(cell));
        if (!trouble.isEmpty()) {
            throw new RefusedException(Problem.CONFLICT, "this server " + trouble);
        }
    }

    private void requireNotRemoved(String name) {
        Denial denial = catalog.denial(Denial.Kind.NODE, name);
        if ((denial != null && denial.inForce())
                || state.denials().leaving().stream()
                        .anyMatch(each -> each.name().equals(name))) {
            throw new RefusedException(Problem.FORBIDDEN, name + " has been removed from the cluster");
        }
    }

    /** It has its cell's region, and the machine of any node at its IP address. On loopback each node is a machine of its own. */
    private Node placed(Node asked) {
        List<Node> bridges = catalog.nodes(Role.BRIDGE, asked.cell());
        if (bridges.isEmpty()) {
            throw new RefusedException(
                    Problem.NOT_FOUND,
                    "the cluster has no cell \"" + asked.cell()
                            + "\" with a bridge. Add its nodes with `stagecast cluster add-node` first");
        }
        List<Node> neighbours = catalog.nodes().stream()
                .filter(node -> node.allAddresses()
                        .contains(asked.address().withPort(node.address().port())))
                .sorted(Comparator.comparing(node -> Joined.isName(node.name())))
                .toList();
        for (Node other : neighbours) {
            // A joined server with these ports has gone, or the newcomer could not have had them.
            if (!Joined.isName(other.name())
                    && Math.abs(other.address().port() - asked.address().port()) < Node.PORTS) {
                throw new RefusedException(
                        Problem.CONFLICT,
                        "the ports from " + asked.address() + " overlap those of " + other.name()
                                + ". Give --address another port");
            }
        }
        InetAddress ip = asked.address().toSocketAddress().getAddress();
        String machine = ip.isLoopbackAddress()
                ? asked.name()
                : neighbours.isEmpty()
                        ? ip.getHostAddress()
                        : neighbours.getFirst().machine();
        return asked.withPlace(bridges.getFirst().region(), asked.machine().isEmpty() ? machine : asked.machine());
    }
}
