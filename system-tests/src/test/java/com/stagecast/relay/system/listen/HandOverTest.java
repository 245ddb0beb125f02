package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.KnownIssue;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A listener's thread is held up between taking a frame and calling the application. */
class HandOverTest {
    private final Show show = new Show(1, 2, 1);
    private final SimProcess process = show.cluster.client();
    private final List<Long> agesNs = new ArrayList<>();
    private long stoodStillNs;

    /** The process's own, but for the time that it has stood still. */
    private final Env env = (Env) Proxy.newProxyInstance(
            Env.class.getClassLoader(),
            new Class<?>[] {Env.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "nowNs" -> process.nowNs() + stoodStillNs;
                case "wallMs" -> process.wallMs() + stoodStillNs / Timing.MS;
                default -> method.invoke(process, arguments);
            });

    @Test
    void aFrameThatHasGrownOldMeanwhileIsNotPlayed() {
        ListenerMachine listener = process.run(new ListenerMachine(
                env,
                show.cluster.relay(),
                show.token("ann"),
                ListenerOptions.DEFAULT,
                frame -> agesNs.add(env.nowNs() - frame.captureNs()),
                event -> {
                    stoodStillNs = agesNs.size() == 50 ? 500 * Timing.MS : stoodStillNs;
                    event.run();
                }));

        show.world.runUntil(() -> stoodStillNs > 0, 5 * Timing.SECOND);

        assertThat(agesNs).allMatch(ageNs -> ageNs < Timing.MAX_AGE_NS);
        assertThat(listener.stats().played()).isEqualTo(50);
        assertThat(listener.stats().late()).isOne();
    }

    @Test
    @KnownIssue("the ages that the application saw")
    void aPauseAfterTheLastLookAtTheClockMakesNoFrameLate() {
        process.run(new ListenerMachine(
                env, show.cluster.relay(), show.token("ann"), ListenerOptions.DEFAULT, frame -> {
                    stoodStillNs = agesNs.size() == 50 ? 500 * Timing.MS : stoodStillNs; // as the call begins
                    agesNs.add(env.nowNs() - frame.captureNs());
                }));

        show.world.runUntil(() -> stoodStillNs > 0, 5 * Timing.SECOND);

        assertThat(agesNs).as("the ages that the application saw").allMatch(ageNs -> ageNs < Timing.MAX_AGE_NS);
    }
}
