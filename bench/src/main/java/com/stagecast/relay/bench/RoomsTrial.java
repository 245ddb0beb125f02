package com.stagecast.relay.bench;

import com.stagecast.relay.drill.isolation.Cpus;
import java.util.List;

/**
 * One run of the benchmark of a broker and a bridge.
 *
 * @param silent further rooms, whose holders are connected and send no audio
 * @param takeover whether to kill the broker afterwards, and time its spare
 * @param jvmOptions for the measured nodes
 */
public record RoomsTrial(
        int rooms,
        int silent,
        int bridges,
        int servers,
        int warmUpS,
        int seconds,
        Cpus brokerCpus,
        Cpus bridgeCpus,
        Cpus loadCpus,
        boolean takeover,
        List<String> jvmOptions) {}
