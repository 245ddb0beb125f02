package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

class SpeakerNamesTest implements ListenerEvents {
    private final Studio studio = new Studio(1);
    private final SimProcess phone = studio.cluster.client();
    private final Set<Long> grantsHeard = new LinkedHashSet<>();
    private final List<String> named = new ArrayList<>();

    SpeakerNamesTest() throws IOException {}

    @Test
    void eachGrantThatIsHeardIsNamedOnceThoughHalfOfTheQuestionsAreLost() {
        var _ = studio.new App('A', SpeakerOptions.DEFAULT);
        String token = studio.cluster.token("fan", "final", Claims.Access.LISTENER);
        phone.run(new ListenerMachine(phone, studio.cluster.relay(), token, ListenerOptions.DEFAULT, this));
        studio.run(2000);
        Random random = new Random(1);
        studio.lost = (from, _) -> from.equals(phone.address()) && random.nextBoolean();

        for (int turn = 0; turn < 5; turn++) {
            studio.cluster.ok(new Write.GrantFloor("final", "absent guest"));
            studio.cluster.ok(new Write.GrantFloor("final", "cy"));
            studio.run(4000);
        }

        assertThat(named)
                .hasSize(6)
                .isEqualTo(grantsHeard.stream().map(grant -> grant + " cy").toList());
    }

    @Test
    void aListenerWhoAsksOnlyAfterTheNextGrantIsStillToldWhomItHasHeard() {
        var _ = studio.new App('A', SpeakerOptions.DEFAULT);
        studio.run(1000);
        String token = studio.cluster.token("fan", "final", Claims.Access.LISTENER);
        phone.run(new ListenerMachine(phone, studio.cluster.relay(), token, ListenerOptions.DEFAULT, this));
        // From its first frame on, nothing that it says gets through until the floor has moved on.
        studio.lost = (from, _) -> from.equals(phone.address()) && !grantsHeard.isEmpty();
        studio.cluster.world().runUntil(() -> !grantsHeard.isEmpty(), Timing.SECOND);

        studio.cluster.ok(new Write.GrantFloor("final", "absent guest"));
        studio.lost = (_, _) -> false;
        studio.run(4000);

        assertThat(named).containsExactly(grantsHeard.iterator().next() + " cy");
    }

    @ParameterizedTest
    @NullSource
    @EnumSource
    void theFirstListenerOfAServerIsToldWhomItHearsWhileLaterGrantsArePending(@Nullable Lane restarted) {
        SimCluster cluster = studio.cluster;
        cluster.ok(new Write.CreateRoom("unheard"));
        cluster.ok(new Write.GrantFloor("unheard", "dee"));
        SimProcess app = cluster.client();
        String pass = cluster.token("dee", "unheard", Claims.Access.SPEAKER);
        talk(
                app,
                app.run(new SpeakerMachine(
                        app, cluster.relay(), pass, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
        studio.run(1000);
        for (String successor : List.of("absent guest", "other guest")) {
            cluster.call(successor, new Write.GrantFloor("unheard", successor, Write.ANY_GRANT, 4000), _ -> {});
            studio.run(300);
        }

        for (SimNode bridge : cluster.nodes(Role.BRIDGE)) {
            if (bridge.node().lane() == restarted) {
                cluster.fleet().kill(bridge.node());
                cluster.fleet().start(bridge.node());
            }
        }
        studio.run(restarted == null ? 0 : 1500);
        String token = cluster.token("fan", "unheard", Claims.Access.LISTENER);
        phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, this));
        studio.run(2000);

        assertThat(named).containsExactly(grantsHeard.iterator().next() + " dee");
    }

    private void talk(SimProcess app, SpeakerMachine speaker) {
        app.post(() -> speaker.send(new byte[] {0x08, 'D'}, 20_000, app.nowNs()));
        studio.cluster.world().after(20 * Timing.MS, () -> talk(app, speaker));
    }

    @Override
    public void onFrame(Frame frame) {
        grantsHeard.add(frame.grant());
    }

    @Override
    public boolean wantsSpeakerNames() {
        return true;
    }

    @Override
    public void onSpeakerNamed(long grant, String participant) {
        named.add(grant + " " + participant);
    }
}
