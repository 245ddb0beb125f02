package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Lane;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who votes on the leases of a lane's brokers: one bridge in each cell. A bridge that would vote alone could carry on with a
 * broker behind any cut, so it is joined by <em>seconds</em>, two voice servers of its cell on other machines.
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

    /** The name under which a node's voice server votes. */
    public static String second(String node) {
        return node + AS_SECOND;
    }

    public static String nodeOf(String voter) {
        return voter.endsWith(AS_SECOND) ? voter.substring(0, voter.length() - AS_SECOND.length()) : voter;
    }
}
