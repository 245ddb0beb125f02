package com.stagecast.relay.core.mesh;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** A member of the registry applies its log as it reaches its disk, so under steady writes a slow one never has the newest entry. */
class SlowMemberTest {
    private static final long STEP_NS = 10 * MS;
    private static final List<Node> MEMBERS = List.of(member(1), member(2));

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());

    @Test
    void oneThatKeepsPaceCatchesUpThoughTheOthersNeverStopWriting() {
        assertThat(catchesUpWhileBehindBy(400 * MS)).isTrue();
    }

    @Test
    void oneThatIsOverASecondBehindDoesNot() {
        assertThat(catchesUpWhileBehindBy(1500 * MS)).isFalse();
    }

    private boolean catchesUpWhileBehindBy(long lagNs) {
        Mesh leader = start(MEMBERS.getFirst());
        MEMBERS.forEach(leader.feed()::publish);
        leader.feed().setLeads(true);
        Queue<Entry> unapplied = new ArrayDeque<>();
        for (long ns = 0; ns < lagNs; ns += STEP_NS) {
            write(leader, unapplied);
        }

        Mesh slow = start(MEMBERS.getLast());
        MEMBERS.forEach(slow.feed()::publish);
        for (long ns = 0; ns < 5 * SECOND && !slow.catalog().hasCaughtUp(); ns += STEP_NS) {
            write(leader, unapplied);
            slow.feed().publish(unapplied.remove());
        }
        return slow.catalog().hasCaughtUp();
    }

    private void write(Mesh leader, Queue<Entry> unapplied) {
        Entry entry = new Cell("east", 1 + world.random().nextInt(100), 0, "", "");
        leader.feed().publish(entry);
        unapplied.add(entry);
        world.runFor(STEP_NS);
    }

    private Mesh start(Node node) {
        SimProcess process = world.spawn(node.addressOf(Role.REGISTRY));
        Keyring keys = new Keyring(Provision.of(clusterKey, node));
        return process.run(new Mesh(new NodeContext(process, node, keys, MEMBERS, (_, _) -> null), Role.REGISTRY));
    }

    private static Node member(int number) {
        String name = "registry-" + number;
        return new Node(name, List.of(Role.REGISTRY), "", Lane.A, false, "", name, Address.ipv4(number, 7000), 0, 0);
    }
}
