package com.stagecast.relay.raft;

import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.raft.gate.Gate;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.net.Member;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * All that stays the same for one life of a member's log.
 *
 * @param seeds the group according to the cluster file, which counts only until the log lists members
 * @param clock the node's, which any thread may read
 * @param mayFound whether it may begin the group's first history. No node may until its machine lets it
 */
record Setup(
        Group group,
        String name,
        List<Member> seeds,
        boolean mayFound,
        InetSocketAddress bind,
        Path path,
        Counters counters,
        LongSupplier clock,
        Impairment impairment,
        Tuning tuning) {

    /**
     * For the next start of the log in this process. A member that has had records founds no group, whatever its disk has.
     * A directory is founded by a {@link Turnover}.
     */
    Setup renewed(List<Member> file, boolean hadRecords, boolean letFound) {
        boolean listed = file.stream().anyMatch(member -> member.name().equals(name));
        return new Setup(
                group,
                name,
                listed ? file : seeds,
                (mayFound || letFound) && !hadRecords,
                bind,
                path,
                counters,
                clock,
                impairment,
                tuning);
    }

    /**
     * What tests vary.
     *
     * @param segmentBytes the size of a log file. Ratis holds the open one and up to two more in the heap, where small
     *     entries take five times their size on disk
     * @param snapshotEveryBytes of log, or the last snapshot's size if that is more
     */
    record Tuning(int segmentBytes, int snapshotEveryBytes, Supplier<Gate> gate) {
        static final Tuning STANDARD = new Tuning(512 << 10, 8 << 20, Gate::new);
    }
}
