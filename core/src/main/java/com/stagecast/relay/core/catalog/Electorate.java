package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Lane;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Who votes on the leases of a lane's brokers: one bridge in each cell. A bridge that would vote alone could carry on with a
 * broker behind any cut, so it is joined by <em>seconds</em>, two voice servers of its cell on other machines.
 * A lease then takes the bridge and either second. So the bridge blocks it alone, and so do both seconds together.
 */
public final class Electorate {
    /** One node may vote as a bridge and as a voice server, each role with its own catalog. No node's name has a slash. */
    private static final String AS_SECOND = "/voice";

    private Electorate() {}

    public static List<String> of(Catalog catalog, Lane lane) {
        List<String> bridges = catalog.voters(lane);
        if (bridges.size() != 1) {
            return bridges;
        }
        Stream<String> seconds = catalog.cells().stream()
                .filter(cell -> !cell.voter(lane).isEmpty())
                .flatMap(cell -> cell.seconds(lane).stream());
        return Stream.concat(bridges.stream(), seconds.map(Electorate::second)).toList();
    }

    public static boolean isSeconded(List<String> voters) {
        return !voters.isEmpty() && voters.getLast().endsWith(AS_SECOND);
    }

    /**
     * Whether a lease needs some one voter, who after a restart can thus not catch up with a broker that has one without it. It
     * goes by the other lane instead. A lone voter does not.
     */
    public static boolean leansOnOtherLane(List<String> voters) {
        return voters.size() == 2 || isSeconded(voters);
    }

    /** For a bridge with seconds: the highest value that all of some set which grants a lease have. */
    public static long granted(List<String> voters, ToLongFunction<String> value) {
        return Math.min(
                value.applyAsLong(voters.getFirst()), seconds(voters, value).getMax());
    }

    /** The same for a set that blocks every lease. */
    public static long blocked(List<String> voters, ToLongFunction<String> value) {
        return Math.max(
                value.applyAsLong(voters.getFirst()), seconds(voters, value).getMin());
    }

    /** The name under which a node's voice server votes. */
    public static String second(String node) {
        return node + AS_SECOND;
    }

    public static String nodeOf(String voter) {
        return voter.endsWith(AS_SECOND) ? voter.substring(0, voter.length() - AS_SECOND.length()) : voter;
    }

    private static LongSummaryStatistics seconds(List<String> voters, ToLongFunction<String> value) {
        return voters.stream().skip(1).mapToLong(value).summaryStatistics();
    }
}
