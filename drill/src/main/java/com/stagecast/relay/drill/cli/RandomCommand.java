package com.stagecast.relay.drill.cli;

import com.stagecast.relay.drill.fuzz.RandomLosses;
import com.stagecast.relay.drill.fuzz.RandomMessages;
import com.stagecast.relay.drill.fuzz.RandomScenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the scenario that a seed stands for. */
@Command(name = "random", description = "Prints a scenario with random faults, the same for the same seed.")
public final class RandomCommand implements Runnable {
    static final String FAILOVER = "Loses voice servers and machines, and judges by the failover's limits.";

    static final String HANDOFFS =
            "Has holders talk until the floor is taken, and judges the silence of each hand-off.";

    static final String STOLEN = "Has the voice servers' machines replay stolen time throughout.";

    static final String BROWSERS = "Has most listeners use the browser client, on WebRTC or WebSocket.";

    static final String MOVES = "Has speakers in far regions, whom their room follows, and judges only safety.";
    static final String MESSAGES = "Adds messages, reactions and hands, with a silent room and a stage.";
    static final String SHARED = "Puts some listeners behind one link, which dips.";

    @Option(names = "--seed", defaultValue = "1", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private long seed;

    @Option(names = "--harsh", description = "Piles faults up, and judges only the counts that must always be 0.")
    private boolean harsh;

    @Option(names = "--failover", description = FAILOVER)
    private boolean failover;

    @Option(names = "--handoffs", description = HANDOFFS)
    private boolean handoffs;

    @Option(names = "--stolen-time", description = STOLEN)
    private boolean stolen;

    @Option(names = "--shared-link", description = SHARED)
    private boolean shared;

    @Option(names = "--browsers", description = BROWSERS)
    private boolean browsers;

    @Option(names = "--messages", description = MESSAGES)
    private boolean messages;

    @Option(names = "--moves", description = MOVES)
    private boolean moves;

    @Option(names = "--faults", paramLabel = "N", description = "How many. Default: as in 'drill fuzz'.")
    private int faults;

    @Option(names = "--listeners", paramLabel = "N", description = "How many. Default: ${DEFAULT-VALUE}.")
    private int listeners = RandomScenario.USUAL_LISTENERS;

    @Option(
            names = "--settle",
            paramLabel = "SECONDS",
            description = "From one failure's end to the next; real processes need about 8. Default: ${DEFAULT-VALUE}.")
    private double settleS = RandomScenario.USUAL_SETTLE_S;

    @Override
    public void run() {
        if (harsh && handoffs) {
            throw new IllegalArgumentException("--harsh judges no silence, so it does not go with --handoffs");
        }

        if (failover) {
            if (harsh
                    || stolen
                    || shared
                    || moves
                    || browsers
                    || faults != 0
                    || listeners != RandomScenario.USUAL_LISTENERS
                    || settleS != RandomScenario.USUAL_SETTLE_S) {
                throw new IllegalArgumentException(
                        "--failover takes no other options than --seed, --handoffs and --messages");
            }
            print(RandomLosses.toToml(seed, handoffs));
            return;
        }
        if (faults < 0 || listeners < 1 || !(settleS >= 1 && settleS <= 600)) {
            throw new IllegalArgumentException("--faults and --listeners must be positive, and --settle from 1 to 600");
        }
        int count = faults == 0 ? RandomScenario.usual(seed, harsh).faults() : faults;
        RandomScenario random = new RandomScenario(seed, harsh, count, listeners, settleS);
        String toml = shared ? random.withSharedLink(random.toToml(handoffs)) : random.toToml(handoffs);
        toml = moves ? RandomScenario.withMoves(toml) : toml;
        toml = browsers ? RandomScenario.withBrowsers(toml) : toml;
        print(stolen ? RandomScenario.withStolenTime(toml) : toml);
    }

    private void print(String toml) {
        System.out.print(messages ? RandomMessages.addTo(toml, seed) : toml);
    }
}
