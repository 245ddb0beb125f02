package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the judge found.
 *
 * @param problems why the verdict is not a pass, one line each
 * @param values a key is absent if nothing in the run measured it
 * @param witnesses for a key, who saw its worst value or its first violations, when, and near which fault
 * @param details further numbers, on which no limit can be set
 * @param counters the relay's own, summed over its nodes; they explain results, and give only costs
 * @param tables where the time went
 * @param slownessByHost in each period, on many hosts
 */
public record Report(
        Scenario scenario,
        Verdict verdict,
        List<String> problems,
        Map<Key, Double> values,
        Map<Key, List<String>> witnesses,
        Map<String, Double> details,
        Map<String, Map<String, Double>> cells,
        List<Aftermath> incidents,
        List<Moment> timeline,
        Map<String, Long> counters,
        List<Table> tables,
        Map<String, List<Slowness>> slownessByHost) {
    /** Names the detail with the share of the listeners' time for which their hosts stood still. */
    public static final String EXCUSED = "listener_seconds_excused";

    /** Ends the name of a detail that gives a key again, without the listeners of hosts that stalled. */
    public static final String ON_STEADY_HOSTS = "_on_steady_hosts";

    /**
     * A fault or an event, and the worst that listeners heard near it.
     *
     * @param lastToRejoin who that was and where it waited, or empty
     */
    public record Aftermath(Incident incident, Map<Key, Double> values, String lastToRejoin) {}

    /**
     * One period of the run, which ends at {@code atS}. The maps are by cell.
     *
     * @param clientLagMs the furthest that a thread of simulated clients fell behind, which lengthens their gaps
     * @param gapMs on clean links
     * @param rejoinS for the listeners of a cell that was out of service
     */
    public record Moment(
            double atS,
            long seated,
            double clientLagMs,
            Map<String, Double> latencyP99Ms,
            Map<String, Double> framesPerDatagram,
            Map<String, Double> gapMs,
            Map<String, Double> lossyGapMs,
            Map<String, Double> rejoinS) {}

    /** Its first row names the columns. */
    public record Table(String title, List<List<String>> rows) {}

    /** The share of a host's cores that was stolen in one period, and whether it stalled. */
    public record Slowness(double stolen, boolean stalled) {}

    /** With what the hosts measured of themselves. */
    public Report withHosts(Map<String, Double> allDetails, List<Table> ofTime, Map<String, List<Slowness>> slowness) {
        return new Report(
                scenario,
                verdict,
                problems,
                values,
                witnesses,
                allDetails,
                cells,
                incidents,
                timeline,
                counters,
                Stream.concat(ofTime.stream(), tables.stream()).toList(),
                slowness);
    }

    /** A key's value, or NaN if it was not measured. */
    public double value(Key key) {
        return values.getOrDefault(key, Double.NaN);
    }

    /** Whether a value was measured and is on the wrong side of a limit. */
    public static boolean breaks(Key key, double value, double limit) {
        return key.isLowerLimit() ? value < limit : value > limit;
    }

    /** A number as reports show it, with no more digits than mean something. */
    public static String show(double value) {
        if (Double.isNaN(value)) {
            return "not measured";
        }
        // A share is told by its nines, and is rounded down so that a loss never shows as none.
        boolean nines = value > 0.99 && value < 1;
        int decimals = value >= 1000 ? 0 : value >= 10 ? 1 : nines || value < 0.01 ? 6 : 3;
        return BigDecimal.valueOf(value)
                .setScale(decimals, nines ? RoundingMode.DOWN : RoundingMode.HALF_UP)
                .stripTrailingZeros()
                .toPlainString();
    }
}
