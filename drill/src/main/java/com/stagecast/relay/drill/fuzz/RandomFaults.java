package com.stagecast.relay.drill.fuzz;

import static com.stagecast.relay.drill.fuzz.Dice.text;

/** The faults and events of a {@link RandomScenario}. */
final class RandomFaults {
    /** By when the audience is seated and has its standbys. */
    static final int FILLED_S = 3;

    /** Long enough to outlast a lease, a barrier and the successor's first frames. */
    private static final double LONGEST_S = 4;

    private static final int MOST_CELLS_ADDED = 2;
    private static final String[] PROCESS = {"crash", "vanish", "pause"};

    private final Dice dice;
    private final int cells;
    private final StringBuilder tables = new StringBuilder();
    private int count;
    private int cellsAdded;
    private boolean diskSpoilt;

    RandomFaults(Dice dice, int cells) {
        this.dice = dice;
        this.cells = cells;
    }

    /**
     * Keeps to what the promises assume: the audio's path loses one server, machine or cell at a time, while the
     * control plane may lose anything up to all of it. Returns how long the run must be.
     */
    double takeTurns(int faults, double settleS) {
        double atS = FILLED_S;
        while (count < faults) {
            atS += dice.between(0, 0.5);
            double forS = dice.anySize(0.1, 3);
            diskSpoilt = false;
            if (dice.chance(0.1)) {
                add(atS, forS, "machine", dice.oneOf("random", "most_roles", "carrying_speaker:match"), process());
            } else if (cells > 2 && dice.chance(0.1)) {
                forS = dice.anySize(0.5, 6);
                cell(atS, forS);
            } else if (dice.chance(0.15)) {
                forS = dice.between(1, 3);
                change(atS, forS);
            } else {
                double controlAtS = Math.max(FILLED_S, atS + dice.between(-0.5, 0.5));
                path(atS, forS);
                if (dice.chance(0.7)) {
                    control(controlAtS, forS);
                }
            }
            atS += forS + settleS;
        }
        return atS;
    }

    /** Anything at any time, but for one spoilt disk at most. Returns how long the run must be. */
    double pileUp(int faults) {
        double atS = FILLED_S - 1;
        while (count < faults) {
            atS += dice.anySize(0.02, 2);
            double forS = dice.anySize(0.1, 3);
            switch (dice.whole(1, 14)) {
                case 14 -> change(atS, forS);
                case 11, 12, 13 -> partition(atS, dice.between(1.5, LONGEST_S));
                case 1 -> cell(atS, forS);
                case 2 ->
                    add(atS, forS, dice.oneOf("broker", "bridge"), dice.oneOf("all", "largest_minority"), relay());
                case 3 -> add(atS, forS, "speaker", "carrying:match", dice.oneOf("crash", "pause", "lossy", "delay"));
                case 4, 5 -> add(atS, forS, "broker", "carrying:match", relay());
                case 6, 7, 8 -> control(atS, forS);
                default -> path(atS, forS);
            }
        }
        return atS + LONGEST_S + 1;
    }

    /** Partitions and nothing else, since in a pile-up few hand-offs get far enough to be at risk. */
    double split(int faults) {
        double atS = FILLED_S;
        while (count < faults / 2) {
            double forS = dice.between(2, LONGEST_S);
            if (dice.chance(0.3)) {
                addCell(Math.max(1, atS + dice.between(-1.5, 0.5)));
            }
            partition(atS, forS);
            atS += dice.chance(0.3) ? dice.between(0.1, 1) : forS + dice.between(0.5, 1.5);
        }
        return atS + LONGEST_S;
    }

    /**
     * A member of the registry reads too slowly to keep up. By itself it has a turn of its own, in which a broker may fail too.
     * Returns how long the run must be.
     */
    double slowMember(double runS, boolean amidOthers, double settleS) {
        double forS = dice.between(1, 6);
        double atS = amidOthers ? dice.between(FILLED_S, Math.max(FILLED_S, runS - forS)) : runS;
        add(atS, forS, "registry", dice.oneOf("leader:match", "random"), "slow");
        if (!amidOthers && dice.chance(0.4)) {
            add(atS + forS / 2, forS / 2, "broker", "carrying:match", process());
        }
        return amidOthers ? runS : runS + forS + settleS;
    }

    private void path(double atS, double forS) {
        String role = dice.oneOf("voice", "bridge", "broker");
        String kind = role.equals("voice") && dice.chance(0.3)
                ? dice.oneOf("deaf_to_servers", "mute_to_listeners")
                : role.equals("voice") ? anyServer() : relay();
        add(atS, forS, role, dice.oneOf("carrying:match", "carrying:match", "random"), kind);
    }

    private void control(double atS, double forS) {
        String role = dice.oneOf("registry", "registry", "directory", "control");
        String pick = dice.oneOf("leader:match", "leader:match", "random", "largest_minority", "all");
        String kind = dice.chance(0.5)
                ? process()
                : dice.oneOf(
                        "power_loss", "slow_disk", "cut_from_other_cells", "deaf_to_servers", "delay", "clock_step");
        if (!diskSpoilt && !pick.equals("all") && dice.chance(0.25)) {
            diskSpoilt = true;
            kind = dice.oneOf("disk_loss", "disk_rollback");
        }
        add(atS, forS, role, pick, kind);
    }

    /** What the barrier is for: a broker that the registry cannot reach, and that listeners still can. */
    private void partition(double atS, double forS) {
        add(atS, forS, dice.oneOf("broker", "broker", "machine"), "carrying_speaker:match", "partition");
        if (dice.chance(0.5)) {
            add(atS + dice.between(0, 1), dice.between(0.05, 0.3), "bridge", dice.oneOf("all", "random"), "crash");
        }
    }

    /** What operators and audiences do on purpose. */
    private void change(double atS, double forS) {
        switch (dice.whole(1, 4)) {
            case 1 -> addCell(atS);
            case 2 ->
                event(
                        atS,
                        "rejoin",
                        "cell = %d\nreplace_servers = %s\n".formatted(dice.whole(1, cells), dice.oneOf("0", "0.4")));
            case 3 -> event(atS, "move", "from = \"match\"\nroom = \"side\"\nshare = 0.25\n");
            default -> add(atS, forS, "cell", "random", "flood");
        }
    }

    /** The new cell gets a vote on leases, which changes what it takes to block a majority. */
    private void addCell(double atS) {
        if (cellsAdded++ < MOST_CELLS_ADDED) {
            event(atS, "add_cell", "");
        }
    }

    private void event(double atS, String verb, String keys) {
        tables.append("[[events]]\nat_s = %s\ndo = \"%s\"\n%s\n".formatted(text(atS), verb, keys));
    }

    private void cell(double atS, double forS) {
        String kind = dice.chance(0.5) ? process() : dice.oneOf("cut_from_other_cells", "crash_loop", "power_loss");
        add(atS, forS, "cell", dice.oneOf("random", "carrying:match"), kind);
    }

    private String relay() {
        return dice.chance(0.25) ? dice.oneOf("cut_from_other_cells", "deaf_to_servers") : anyServer();
    }

    private String anyServer() {
        return dice.chance(0.6) ? process() : dice.oneOf("lossy", "delay", "clock_step", "crash_loop");
    }

    private String process() {
        return dice.oneOf(PROCESS);
    }

    private void add(double atS, double forS, String role, String pick, String kind) {
        count++;
        tables.append(table(dice, atS, forS, role, pick, kind));
        if (kind.equals("partition")) {
            tables.append("handoff_after_ms = ")
                    .append(text(dice.between(0, 300)))
                    .append('\n');
        } else if (dice.chance(0.4)) {
            tables.append("handoff_after_ms = ")
                    .append(text(dice.between(0, forS * 1000)))
                    .append('\n');
        }
        tables.append('\n');
    }

    /** One fault, with the numbers that its kind needs. */
    static String table(Dice dice, double atS, double forS, String role, String pick, String kind) {
        return """
                [[faults]]
                at_s = %s
                for_s = %s
                do = "%s"
                role = "%s"
                pick = "%s"
                """.formatted(text(atS), text(forS), kind, role, pick)
                + switch (kind) {
                    case "lossy" -> "loss = " + text(dice.between(0.05, 0.9)) + "\n";
                    case "delay" -> "by_ms = " + text(dice.anySize(20, 900)) + "\n";
                    case "clock_step" -> "by_ms = " + text(dice.between(-40_000, 40_000)) + "\n";
                    case "slow" -> "read_ms = " + text(dice.anySize(1, 20)) + "\n";
                    case "slow_disk" -> "sync_ms = " + text(dice.anySize(20, 600)) + "\n";
                    case "crash_loop" -> "up_s = " + text(dice.between(0.2, 1.5)) + "\nduplicate = 0.3\n";
                    default -> "";
                };
    }

    @Override
    public String toString() {
        return tables.toString();
    }
}
