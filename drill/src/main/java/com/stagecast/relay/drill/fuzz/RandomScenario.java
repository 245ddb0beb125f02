package com.stagecast.relay.drill.fuzz;

import static com.stagecast.relay.drill.fuzz.Dice.text;

/**
 * Writes a scenario from a seed: a cluster, an audience, a floor that keeps changing hands, and faults. It is plain
 * TOML, so a schedule that fails is a file to read, trim and replay, in the simulation or on real processes.
 *
 * @param harsh whether faults pile up beyond what the promises of liveness assume, so that only safety is judged
 * @param faults how many, at least
 * @param listeners in the large room
 * @param settleS unless harsh, the time from the end of one failure until the next, in which its victims must be back
 */
public record RandomScenario(long seed, boolean harsh, int faults, int listeners, double settleS) {
    public static final int USUAL_FAULTS = 4;
    public static final int USUAL_LISTENERS = 8;

    /** Enough in the simulation, where a process starts in no time. */
    public static final double USUAL_SETTLE_S = 3;

    static final String HANDOFF_LIMIT = "handoff_gap_ms = 500\n";

    private static final String SAFETY = """
            "lost_acks", "out_of_order", "duplicates", "wrong_room_or_bytes", "played_late", "fenced_frames", \
            "two_holders\"""";

    public static RandomScenario usual(long seed, boolean harsh) {
        return new RandomScenario(
                seed, harsh, harsh ? 3 * USUAL_FAULTS : USUAL_FAULTS, USUAL_LISTENERS, USUAL_SETTLE_S);
    }

    public String toToml() {
        return toToml(false);
    }

    /** With {@code handoffs} holders talk until they lose the floor, and the silence of each hand-off is judged. */
    public String toToml(boolean handoffs) {
        Dice dice = new Dice(harsh ? ~seed : seed);
        int cells = dice.whole(2, 4);
        int servers = dice.whole(2, 3);
        RandomFaults schedule = new RandomFaults(dice, cells);
        boolean split = harsh && dice.chance(0.4);
        double runS =
                split ? schedule.split(faults) : harsh ? schedule.pileUp(faults) : schedule.takeTurns(faults, settleS);
        // With dice of its own, so that a seed's other faults stay what they were.
        Dice extra = new Dice(seed * 31 + 7);
        RandomFaults slowness = new RandomFaults(extra, cells);
        runS = extra.chance(0.4) ? slowness.slowMember(runS, harsh, settleS) : runS;
        String turnS = split ? "[5, 20]" : harsh ? "[0.2, 3]" : "[1, 3]";
        return header(dice, cells, servers, runS)
                + rooms(dice, turnS, handoffs)
                + links(dice)
                + schedule
                + slowness
                + limits()
                + (handoffs ? HANDOFF_LIMIT : "");
    }

    /** Any schedule of this class, on servers with several threads whose machines replay stolen time. */
    public static String withStolenTime(String toml) {
        return toml.replace("[scale]\n", "[scale]\nshards = 2\n") + "\n[[stolen_time]]\n";
    }

    /** Any schedule, with speakers in regions so far apart that their room keeps moving. One lane alone is too slow there, so only safety is judged. */
    public static String withMoves(String toml) {
        return toml.replaceFirst("cells = \\d+", "cells = 4")
                .replaceFirst("regions = .*\nregion_rtt_ms = .*", "regions = 4\nregion_rtt_ms = [130, 180]")
                .replace("speakers = 3\n", "speakers = 3\nspeakers_in_different_cells = true\n")
                .replaceFirst("(?s)\\[pass].*", "[pass]\nzero = [" + SAFETY + "]\n");
    }

    /** Any schedule, with most of its listeners in the browser client. */
    public static String withBrowsers(String toml) {
        return "listener_clients = { sdk = 0.3, webrtc = 0.45, websocket = 0.25 }\n" + toml;
    }

    /** Any schedule of this class, with eight times the audience, of which some share a link that dips twice. */
    public String withSharedLink(String toml) {
        Dice dice = new Dice(seed * 31 + 1);
        double firstS = dice.between(RandomFaults.FILLED_S, RandomFaults.FILLED_S + 8);
        double forS = dice.anySize(0.2, 5);
        return toml.replace("near = 0.4,", "near = 0.1, stadium = 0.3,")
                        .replace(
                                "listeners = %d\ncurve".formatted(listeners),
                                "listeners = %d\ncurve".formatted(8 * listeners))
                        .replaceFirst("seats_per_server = \\d+", "seats_per_server = " + Math.max(100, 16 * listeners))
                + """

                [link.stadium]
                rtt_ms = [10, 60]
                [link.stadium.shared]
                kbit_s = %d
                queue_ms = %d
                dips = [{ at_s = %s, for_s = %s, kbit_s = %d }, { at_s = %s, for_s = %s, kbit_s = %d }]
                """.formatted(
                                dice.whole(80, 160),
                                Math.round(dice.anySize(100, 1000)),
                                text(firstS),
                                text(forS),
                                dice.whole(5, 50),
                                text(firstS + forS + dice.between(4, 12)),
                                text(dice.anySize(0.2, 5)),
                                dice.whole(5, 50));
    }

    private String header(Dice dice, int cells, int servers, double runS) {
        return """
                name = "%s-%d"
                seed = %d
                speaker_link = "%s"
                listener_links = { near = 0.4, far = 0.3, %s = 0.3 }
                client_clock_offset_ms = [-30000, 30000]
                %s
                [scale]
                run_s = %s
                cells = %d
                voice_servers_per_cell = %d
                seats_per_server = %d
                regions = %d
                region_rtt_ms = [20, %d]

                """.formatted(
                        harsh ? "harsh" : "random",
                        seed,
                        seed,
                        harsh ? dice.oneOf("near", "near", "far", "bad") : "near",
                        harsh ? "bad" : "phone",
                        harsh ? "address_change_every_s = 8\nstop_reading = { share = 0.3, for_s = [0.1, 2] }\n" : "",
                        text(runS),
                        cells,
                        servers,
                        Math.max(100, 2 * listeners),
                        dice.whole(1, 3),
                        dice.whole(20, harsh ? 200 : 80));
    }

    private String rooms(Dice dice, String turnS, boolean handoffs) {
        String stubborn = harsh ? "0.9, for_s = [1, 5]" : "0.6, for_s = [0.3, 3]";
        return """
                [[rooms]]
                id = "match"
                listeners = %d
                curve = [[0, 0], [%d, 1]]
                talk = "caster"
                speakers = 3
                turn_s = %s
                contested = 0.25
                straight_back = 0.25
                %s
                first_sequence = "%s"

                [[rooms]]
                id = "side"
                listeners = 2
                talk = "friend"

                [[rooms]]
                id = "brief"
                listeners = 2
                talk = "friend"
                room_life_s = [3, 8]
                stay_s = [1, 6]
                same_name_race = 0.5

                [talk.caster]
                silence = "%s"
                spurt_s = [0.5, 3]
                pause_s = [0.1, 1]
                frame_bytes = { median = 80, p99 = 160, max = 240 }

                [talk.friend]
                silence = "nothing"
                spurt_s = [0.2, 1]
                pause_s = [0.5, 2]

                """.formatted(
                        listeners,
                        RandomFaults.FILLED_S - 1,
                        turnS,
                        handoffs ? "holder_talks_on = true" : "deposed_keeps_sending = { share = " + stubborn + " }",
                        dice.oneOf("zero", "near_wrap"),
                        dice.oneOf("none", "none", "dtx", "nothing"));
    }

    private String links(Dice dice) {
        return """
                [link.near]
                rtt_ms = [2, 20]

                [link.far]
                rtt_ms = [80, 200]

                [link.%s]
                rtt_ms = [40, 90]
                jitter_ms = %d
                loss = %s
                burst_packets = 2
                reorder = 0.02
                duplicate = 0.02
                %s
                """.formatted(
                        harsh ? "bad" : "phone",
                        dice.whole(0, harsh ? 120 : 25),
                        text(dice.between(0.005, harsh ? 0.15 : 0.02)),
                        harsh ? "stall_every_s = 4\nstall_ms = [100, 900]\n" : "");
    }

    private String limits() {
        return harsh
                ? "[pass]\nzero = [" + SAFETY + "]\n"
                : "[pass]\nzero = [" + SAFETY + ", \"half_joins\"]\n"
                        + "gap_ms = 500\ngap_ms_with_no_control = 500\nrejoin_s = 5\nstale_send_s = 10\n";
    }
}
