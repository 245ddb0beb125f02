package com.stagecast.relay.drill.fuzz;

import static com.stagecast.relay.drill.fuzz.Dice.text;

import java.util.regex.Pattern;

/** Adds messages, reactions and hands to a schedule, with a silent room and a stage. Its faults stay what they were. */
public final class RandomMessages {
    /** Time with no fault at the end, in which every loss must be reported and every hand come right. */
    private static final double CALM_END_S = 9;

    private static final Pattern RUN_S = Pattern.compile("run_s = ([0-9.]+)");

    private RandomMessages() {}

    /** Loss is judged where the schedule has a limit on gaps. Otherwise it need only be reported. */
    public static String addTo(String toml, long seed) {
        Dice dice = new Dice(seed * 31 + 11);
        double calmS = toml.contains("[[faults]]") ? CALM_END_S : 0;
        String longer = RUN_S.matcher(toml)
                .replaceFirst(found -> "run_s = " + text(Double.parseDouble(found.group(1)) + calmS));
        for (String room : new String[] {"match", "side", "brief"}) {
            longer = longer.replace("id = \"" + room + "\"\n", "id = \"" + room + "\"\n" + keys(dice));
        }
        if (toml.contains("ordinary_gap_ms") || toml.contains("\ngap_ms")) {
            longer = longer.replace("[pass]\n", "[pass]\nmessages_missed = 0\n");
        }
        longer += "\n[[events]]\nat_s = %s\ndo = \"react\"\nroom = \"match\"\n".formatted(text(dice.between(2, 8)));
        if (!toml.contains("id = \"side\"")) {
            return longer; // a schedule with one room may have no seat to spare
        }
        longer += silentRoom(dice);
        return toml.contains("listener_clients") ? longer : longer + stage(dice);
    }

    private static String silentRoom(Dice dice) {
        return """

                [[rooms]]
                id = "silent"
                listeners = 3
                stay_s = [2, 30]
                talk = "never"
                %s
                [talk.never]
                silence = "nothing"
                spurt_s = 0.02
                pause_s = 1000
                """.formatted(keys(dice));
    }

    private static String stage(Dice dice) {
        return """

                [[rooms]]
                id = "panel"
                listeners = 2
                stage = true
                speakers = 2
                turn_s = [3, 9]
                talk = "friend"
                %s""".formatted(keys(dice));
    }

    /** Now and then a sender is over its room's limit. */
    private static String keys(Dice dice) {
        return """
                messages = { backend_per_s = %s, speaker_per_s = %s, bytes = %s, topics = 3, timed = 0.5, retained = 0.2 }
                react_every_s = [0.5, 4]
                hands = { share = 0.6, for_s = [1, 15] }
                """.formatted(
                        text(dice.anySize(0.3, 6)),
                        text(dice.anySize(0.3, 6)),
                        dice.oneOf("[32, 200]", "{ median = 100, p99 = 1024, max = 1024 }", "[900, 1024]"));
    }
}
