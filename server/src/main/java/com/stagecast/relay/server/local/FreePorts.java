package com.stagecast.relay.server.local;

import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports for local nodes, below the range from which the kernel gives them out by itself. */
public final class FreePorts {
    private static final int LOWEST = 16_000;
    private static final int HIGHEST = 32_767;
    private static final int TRIES = 100;

    private FreePorts() {}

    /** The first of a run of ports that is free now and long enough for this many nodes. */
    public static int forNodes(int nodes) throws IOException {
        for (int i = 0; i < TRIES; i++) {
            int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - nodes * NodeConfig.PORTS);
            if (areFree(first, nodes)) {
                return first;
            }
        }
        throw new IOException("found no " + nodes * NodeConfig.PORTS + " free ports in a row");
    }

    public static boolean areFree(int first, int nodes) {
        return IntStream.range(first, first + nodes * NodeConfig.PORTS).allMatch(FreePorts::isFree);
    }

    private static boolean isFree(int port) {
        try {
            new DatagramSocket(port).close();
            new ServerSocket(port).close();
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }
}
