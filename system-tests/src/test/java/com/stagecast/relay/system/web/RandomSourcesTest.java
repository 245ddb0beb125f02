package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After any history of takeovers, restarts and wrong clocks, a holder who sends is heard within 500 ms, and the source
 * on air stays so while it is well.
 */
class RandomSourcesTest {
    private static final int STEPS = 25;

    /** Time for a broker to come back or be replaced, so that the next step finds two lanes. */
    private static final long SETTLE_MS = 4000;

    private final List<Step> history = new ArrayList<>();
    private Studio studio;
    private Random random;
    private List<Studio.Encoder> encoders;
    private Studio.App app;

    private enum Step {
        ON_AIR_FAILS,
        ENCODER_RESTARTS,
        APP_STARTS,
        BROKER_RESTARTS,
        BROKER_IS_REPLACED,
        BROKER_PAUSES,
        BROKER_IS_CUT_FROM_THE_SOURCE,
        CLOCK_STEPS,
        BOTH_BROKERS_RESTART,
        BOTH_BROKERS_RESTART_IN_A_BREAK
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("sources.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void theHolderIsHeard(long seed) throws Exception {
        studio = new Studio(seed);
        random = new Random(seed);
        boolean oneSsrc = seed % 3 == 0;
        Studio.Encoder first = studio.new Encoder('A', 1, 1);
        studio.run(1000);
        encoders = List.of(first, studio.new Encoder('B', 2, oneSsrc ? 1 : 2));
        studio.run(1000);
        for (int i = 0; i < STEPS; i++) {
            history.add(Step.values()[random.nextInt(Step.values().length)]);
            studio.run(random.nextInt(200));
            take(history.getLast());
        }
        assertThat(encoders).allMatch(encoder -> encoder.ended == null);
        assertHeardAfterEveryNodeRestartsInABreak();
    }

    /** Last, since the encoders' registrations do not outlive it. */
    private void assertHeardAfterEveryNodeRestartsInABreak() {
        encoders.forEach(each -> each.on = false);
        stopApp();
        studio.restart(studio.cluster.layout().nodes());
        studio.run(15_000);
        long sinceNs = studio.now();
        app = studio.new App('N', SpeakerOptions.DEFAULT);
        studio.run(2000);

        assertThat(studio.gapMsSince(sinceNs))
                .as("the gap after %s and a restart of all", history)
                .isLessThan(500);
    }

    private void take(Step step) {
        long sinceNs = studio.now();
        String onAir = studio.sourcesSince(sinceNs - 200 * MS);
        assertThat(onAir).as("on air before %s", history).hasSize(1);
        Studio.Encoder encoder = encoders.get(onAir.equals("A") ? 0 : 1);
        Node broker = studio.broker(Lane.values()[random.nextInt(2)]);
        boolean stays = true;
        switch (step) {
            case ON_AIR_FAILS -> {
                stays = false;
                encoder.on = app != null;
                stopApp();
                studio.run(600 + random.nextInt(3000));
                encoder.on = true;
            }
            case ENCODER_RESTARTS -> encoders.get(random.nextInt(2)).restart();
            case APP_STARTS -> {
                stays = false;
                stopApp();
                startApp();
            }
            case BROKER_RESTARTS -> studio.restart(List.of(broker));
            case BROKER_IS_REPLACED -> {
                studio.cluster.fleet().kill(broker);
                studio.run(SETTLE_MS);
                studio.cluster.fleet().start(broker);
            }
            case BROKER_PAUSES -> {
                studio.cluster.fleet().pause(broker);
                studio.run(100 + random.nextInt(1000));
                studio.cluster.fleet().resume(broker);
            }
            case BROKER_IS_CUT_FROM_THE_SOURCE -> {
                Address source = (app != null ? app.device.address() : encoder.node.address()).withPort(0);
                studio.lost = (from, to) -> from.withPort(0).equals(source) && to.equals(broker.addressOf(Role.BROKER));
                studio.run(100 + random.nextInt(2000));
                studio.lost = (_, _) -> false;
            }
            case CLOCK_STEPS ->
                studio.cluster.node(broker.name()).process().stepWallClock(random.nextInt(-900_000, 900_000));
            case BOTH_BROKERS_RESTART -> {
                studio.restart(studio.nodes(Role.BROKER));
                studio.run(SETTLE_MS);
                sinceNs = studio.now();
            }
            case BOTH_BROKERS_RESTART_IN_A_BREAK -> {
                stays = false;
                encoders.forEach(each -> each.on = false);
                stopApp();
                studio.run(1000);
                studio.restart(studio.nodes(Role.BROKER));
                studio.run(SETTLE_MS);
                sinceNs = studio.now();
                if (random.nextBoolean()) {
                    startApp();
                }
                encoders.forEach(each -> each.on = true);
            }
        }
        studio.run(SETTLE_MS);

        assertThat(studio.gapMsSince(sinceNs)).as("the gap after %s", history).isLessThan(500);
        if (stays) {
            assertThat(studio.sourcesSince(sinceNs))
                    .as("heard after %s", history)
                    .isEqualTo(onAir);
        }
        if (app != null) {
            assertThat(app.ended).as("the app's end after %s", history).isNull();
        }
    }

    private void startApp() {
        app = studio.new App('S', random.nextBoolean() ? SpeakerOptions.DEFAULT : SpeakerOptions.startingNearWrap());
    }

    private void stopApp() {
        if (app != null) {
            app.device.kill();
            app = null;
        }
    }
}
