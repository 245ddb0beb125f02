package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application whose {@code onFrame} takes longer than a server's next datagram. */
class SlowApplicationTest {
    private final Show show = new Show(1, 2, 1);
    private final SimProcess process = show.cluster.client();
    private final List<ListenerState> states = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {120, 450})
    void isListeningWhileFramesPlayAndNotOnceTheyStop(int eventMs) {
        ListenerMachine listener = join(eventMs);
        show.run(10_000);

        assertThat(listener.stats().played()).isGreaterThan(8000 / eventMs);
        assertThat(states).containsExactly(ListenerState.LISTENING);
        assertThat(listener.stats().switches()).isZero();

        show.loses = (_, to, _) -> to.equals(process.address());
        show.run(2000);
        assertThat(listener.state()).isEqualTo(ListenerState.RECONNECTING);
    }

    private ListenerMachine join(int eventMs) {
        process.setDatagramCostNs(1000);
        return process.run(new ListenerMachine(
                process, show.cluster.relay(), show.token("ann"), ListenerOptions.DEFAULT, new ListenerEvents() {
                    @Override
                    public void onFrame(Frame frame) {
                        process.spend(eventMs * Timing.MS);
                    }

                    @Override
                    public void onState(ListenerState state, Cause cause) {
                        states.add(state);
                    }
                }));
    }
}
