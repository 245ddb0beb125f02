package com.stagecast.relay.drill.fuzz;

import static com.stagecast.relay.drill.fuzz.Dice.text;

import com.stagecast.relay.drill.scenario.Seeds;
import java.util.Arrays;

/**
 * Writes a scenario from a seed in which voice servers and their machines are lost, and holds it to the limits of the
 * failover: for every listener by its situation, and for the settled when the loss is one that the cell can see.
 */
public final class RandomLosses {
    /** By when the audience has been seated for 2 s. */
    private static final double SETTLED_S = 5;

    /** From the end of a fault until the cell is taken to have its reserve again. */
    private static final double MENDED_S = 3;

    private static final String[] SEEN_BY_THE_CELL = {"crash", "vanish", "pause", "deaf_to_servers"};

    private static final int[][] MACHINES = {
        {1, 1}, {2, 2}, {1, 1, 1}, {2, 1, 1}, {1, 1, 1, 1}, {2, 2, 2}, {3, 2, 1}, {1, 1, 1, 3}, {1, 1, 1, 1, 1, 1}
    };

    /** Often enough that most losses fall in a hand-off or beside one. */
    private static final String TURNS = """
            speakers = 3
            turn_s = [0.3, 1.5]
            contested = 0.1
            straight_back = 0.1
            holder_talks_on = true
            """;

    private final long seed;
    private final boolean handoffs;
    private final Dice dice;
    private final Kind kind;
    private final int[] machines;
    private final boolean soldOut;
    private final int frames;
    private final StringBuilder faults = new StringBuilder();

    private enum Kind {
        /** Nothing is lost. */
        CALM,
        /** One loss that the cell can see, in one region. */
        SEEN,
        /** Several of any kind, some on the heels of another. */
        SEQUENCE
    }

    private RandomLosses(long seed, boolean handoffs) {
        this.seed = seed;
        this.handoffs = handoffs;
        dice = new Dice(Seeds.mix(seed));
        kind = dice.chance(0.1) ? Kind.CALM : dice.chance(0.4) ? Kind.SEEN : Kind.SEQUENCE;
        machines = MACHINES[dice.whole(0, MACHINES.length - 1)];
        soldOut = machines.length >= 3 && dice.chance(0.4);
        frames = dice.chance(0.5) ? 1 : 3;
    }

    public static String toToml(long seed) {
        return toToml(seed, false);
    }

    /** With {@code handoffs} the floor keeps changing hands, among the same losses. */
    public static String toToml(long seed, boolean handoffs) {
        return new RandomLosses(seed, handoffs).write();
    }

    private String write() {
        double runS = switch (kind) {
            case CALM -> 3 * SETTLED_S;
            case SEEN -> lose(settledS() + dice.between(0, 1), dice.oneOf(SEEN_BY_THE_CELL)) + MENDED_S;
            case SEQUENCE -> sequence();
        };
        return audience(runS) + links() + faults + limits() + (handoffs ? RandomScenario.HANDOFF_LIMIT : "");
    }

    /** A cell keeps room for one machine, so losses overlap only where there are seats to spare, and a third machine. */
    private double sequence() {
        double atS = settledS();
        for (int left = dice.whole(1, 3); left > 0; left--) {
            atS += dice.between(0, 1);
            double endS = lose(atS, anyKind());
            if (machines.length >= 3 && !soldOut && dice.chance(0.7)) {
                double laterS = dice.chance(0.5) ? dice.between(0, 0.99) : dice.between(1.01, 2);
                endS = Math.max(endS, lose(atS + laterS, anyKind()));
            }
            atS = endS + MENDED_S;
        }
        return atS;
    }

    /** The last listeners of a sold-out cell have to wait for their turns. */
    private double settledS() {
        return soldOut ? 2 * SETTLED_S : SETTLED_S;
    }

    private String anyKind() {
        return dice.chance(0.6) ? dice.oneOf(SEEN_BY_THE_CELL) : dice.oneOf("mute_to_listeners", "lossy", "delay");
    }

    /** Returns when the fault ends. */
    private double lose(double atS, String how) {
        double forS = dice.chance(0.5) ? dice.anySize(0.05, 2) : dice.between(2, 5);
        String role = dice.chance(0.4) ? "machine" : "voice";
        faults.append(RandomFaults.table(
                        dice, atS, forS, role, role.equals("voice") ? dice.oneOf("busiest", "random") : "busiest", how))
                .append('\n');
        return atS + forS;
    }

    private String audience(double runS) {
        int cells = dice.whole(1, 2);
        int servers = Arrays.stream(machines).sum();
        int each = dice.whole(8, 24);
        int listeners = cells * servers * each;
        boolean churn = !soldOut && dice.chance(0.5);
        return """
                name = "losses-%d"
                seed = %d
                speaker_link = "near"
                listener_links = { %s }
                %s%s
                [scale]
                run_s = %s
                cells = %d
                voice_servers_per_cell = %d
                machines = %s
                seats_per_server = %d
                frames_per_datagram = %d
                regions = %d
                region_rtt_ms = [20, 80]

                [[rooms]]
                id = "match"
                listeners = %d
                curve = [[0, 0], [2, 1]]
                talk = "caster"
                %s
                [talk.caster]
                silence = "%s"
                spurt_s = [0.5, 3]
                pause_s = [0.1, 1]
                frame_bytes = { median = 80, p99 = 160, max = 240 }

                """.formatted(
                        seed,
                        seed,
                        dice.oneOf(
                                "near = 0.3, any = 0.5, far = 0.2",
                                "any = 0.3, far = 0.1, phone = 0.6",
                                "any = 0.3, phone = 0.4, train = 0.3"),
                        dice.chance(0.25) ? "address_change_every_s = 60\n" : "",
                        !soldOut && dice.chance(0.25) ? "stop_reading = { share = 0.1, for_s = [0.1, 4] }\n" : "",
                        text(runS),
                        cells,
                        servers,
                        Arrays.toString(machines),
                        soldOut ? each : listeners,
                        frames,
                        kind == Kind.SEEN ? 1 : dice.whole(1, 3),
                        listeners,
                        (churn ? "stay_s = [3, 40]\n" : "") + (handoffs ? TURNS : ""),
                        dice.oneOf("none", "none", "dtx", "nothing"));
    }

    private String links() {
        String phone = """
                rtt_ms = [50, 130]
                jitter_ms = %d
                loss = %s
                %s
                """.formatted(
                        dice.whole(0, 35),
                        text(dice.between(0.005, 0.04)),
                        dice.oneOf("burst_packets = [1, 6]", "burst_ms = [20, 120]"));
        return """
                [link.near]
                rtt_ms = [2, 20]

                [link.any]
                rtt_ms = [2, 200]

                [link.far]
                rtt_ms = 200

                [link.phone]
                %s
                [link.train]
                %sstall_every_s = 10
                stall_ms = [400, 1500]

                """.formatted(phone, phone);
    }

    private String limits() {
        return """
                [pass]
                seated_evicted = 0
                ordinary_gap_ms = 500
                after_stall_gap_ms = 1000
                second_loss_gap_ms = 2000
                address_change_extra_ms = 200
                address_change_gap_ms = 2000
                """
                + switch (kind) {
                    case CALM -> "standby_share = 0.01\n";
                    case SEEN -> "settled_gap_ms = %d\nsettled_frames_lost = 0\n".formatted(frames == 1 ? 80 : 130);
                    case SEQUENCE -> "";
                };
    }
}
