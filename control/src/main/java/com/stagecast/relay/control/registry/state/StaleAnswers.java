package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.registry.state.RecentWrites.Done;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Mends the snapshots and backups of release 0.4.0. A member that loaded a snapshot went on saving the answers that it had before,
 * ahead of that snapshot's. So the stale answers always come first. A sound snapshot passes unchanged.
 */
final class StaleAnswers {
    private StaleAnswers() {}

    /** @param noneEvicted whether the true answers still begin with the cluster's first */
    static List<Done> without(List<Done> stored, LostVersions lost, boolean noneEvicted) {
        Map<UUID, Done> lastCopies = new LinkedHashMap<>();
        Set<UUID> seen = new HashSet<>();
        long seenBytes = 0;
        boolean mayStartOver = noneEvicted;
        for (Done done : stored) {
            boolean isLost = isOfLostWrite(done, lost);
            if (isLost || (mayStartOver && isCopy(done, stored.getFirst()))) {
                lastCopies = new LinkedHashMap<>();
            }
            if (!isLost) {
                lastCopies.remove(done.id);
                lastCopies.put(done.id, done);
            }
            if (mayStartOver) {
                // Past the limit, the member may have evicted stale answers. Then the first stored is
                // not the cluster's first, and true answers come before its copy.
                seen.add(done.id);
                seenBytes += done.result.length;
                mayStartOver = RecentWrites.fit(seen.size(), seenBytes);
            }
        }
        return List.copyOf(lastCopies.values());
    }

    private static boolean isCopy(Done one, Done other) {
        return one.id.equals(other.id) && Arrays.equals(one.result, other.result);
    }

    private static boolean isOfLostWrite(Done done, LostVersions lost) {
        return switch (Result.read(new Reader(done.result))) {
            case Result.RoomIs is ->
                lost.contains(is.room().id())
                        || lost.contains(is.room().floor().grant())
                        || lost.contains(is.room().options().recording());
            // The last lost version is the one that the catalog leapt to, which a later answer may name.
            case Result.Changed(long version) -> lost.contains(version) && lost.contains(version + 1);
            case Result.Refused _, Result.Sent _ -> false;
        };
    }
}
