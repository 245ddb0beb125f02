package com.stagecast.relay.raft;

import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.raft.gate.Gate;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.net.Member;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/**
 * All that stays the same across a member's restarts.
 *
 * @param seeds the group according to the cluster file, which counts only until the log lists members
 */
record Setup(
        Group group,
        String name,
        List<Member> seeds,
        InetSocketAddress bind,
        Path path,
        Counters counters,
        Impairment impairment,
        Tuning tuning) {

    /**
     * What tests vary.
     *
     * @param segmentBytes the size of a log file. A snapshot follows every two, or after its own size if that is more
     */
    record Tuning(int segmentBytes, Supplier<Gate> gate) {
        static final Tuning STANDARD = new Tuning(4 << 20, Gate::new);
    }
}
