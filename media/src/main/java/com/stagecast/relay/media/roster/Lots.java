package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.catalog.Node;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Some servers, of which one is drawn in proportion to the size that each had when this was made. */
final class Lots {
    final List<Reservation> servers;
    private final double[] upTo;

    Lots(List<Reservation> servers) {
        this.servers = List.copyOf(servers);
        upTo = new double[servers.size()];
        double sum = 0;
        for (int i = 0; i < upTo.length; i++) {
            sum += servers.get(i).size();
            upTo[i] = sum;
        }
    }

    /** Null if none has a seat. */
    @Nullable
    Node draw(RandomGenerator random) {
        double lot = random.nextDouble() * (upTo.length == 0 ? 0 : upTo[upTo.length - 1]);
        int index = Arrays.binarySearch(upTo, lot);
        index = index < 0 ? -index - 1 : index;
        return index < upTo.length && upTo[index] > 0 ? servers.get(index).server : null;
    }
}
