package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.record.JoinSteps;
import com.stagecast.relay.drill.record.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Where the apps' time went when an event or a fault made them join. It decides nothing. */
final class JoinTable {
    private JoinTable() {}

    /** Empty if none did. */
    static List<Report.Table> of(Tally tally) {
        List<String> heading = new ArrayList<>(List.of("", "joins", "hellos each"));
        for (JoinSteps.Step step : JoinSteps.Step.values()) {
            heading.add(step.name().toLowerCase(Locale.ROOT).replace('_', ' '));
        }
        heading.add("of it, unread on its host");
        heading.add("one of them");
        List<List<String>> rows = new ArrayList<>(List.of(heading));
        tally.joinSteps.forEach((name, steps) -> rows.add(row(name, steps)));
        return rows.size() == 1 ? List.of() : List.of(new Report.Table("What joins waited for, mean ms", rows));
    }

    private static List<String> row(String name, JoinSteps steps) {
        List<String> row = new ArrayList<>(List.of(
                name,
                Long.toString(steps.joins),
                String.format(Locale.ROOT, "%.2f", (double) steps.hellos / steps.joins)));
        for (long ns : steps.ns) {
            row.add(Long.toString(Math.round(ns / 1e6 / steps.joins)));
        }
        row.add(Long.toString(Math.round(steps.unreadNs / 1e6 / steps.joins)));
        row.add(steps.example);
        return row;
    }
}
