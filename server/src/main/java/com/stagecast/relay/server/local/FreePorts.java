package com.stagecast.relay.server.local;

import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds ports for local nodes, below the range from which the kernel gives them out by itself.
 *
 * <p>A node's ports look free until it starts, and again whenever it restarts. So each block of them has one more port,
 * its claim, which the process that drew the block holds for as long as it runs.
 */
public final class FreePorts {
    private static final int LOWEST = 16_000;
    private static final int BLOCKS = 1500;
    private static final int FIRST_CLAIM = LOWEST + BLOCKS * NodeConfig.PORTS;

    /** The collector would close a socket that nothing refers to. */
    private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

    /** A process takes neighbouring blocks, which leaves long runs for others. */
    private static int nextBlock = ThreadLocalRandom.current().nextInt(BLOCKS);

    private FreePorts() {}

    /** The first of a run of free ports for this many nodes. No caller on this machine gets them again while this process runs. */
    public static synchronized int forNodes(int nodes) throws IOException {
        for (int tried = 0; tried < BLOCKS; tried++) {
            int block = (nextBlock + tried) % BLOCKS;
            if (block + nodes <= BLOCKS && claim(block, nodes)) {
                nextBlock = block + nodes;
                return firstPortOf(block);
            }
        }
        throw new IOException("found no " + nodes * NodeConfig.PORTS + " free ports in a row");
    }

    public static boolean areFree(int first, int nodes) {
        return areFree(null, first, nodes);
    }

    /** The same at one address of this machine, or with null at all. */
    public static boolean areFree(@Nullable InetAddress ip, int first, int nodes) {
        return IntStream.range(first, first + nodes * NodeConfig.PORTS).allMatch(port -> isFree(ip, port));
    }

    /** The claims come first, since to try a port is to take it for a moment, in which its owner may want it. */
    private static boolean claim(int firstBlock, int blocks) {
        int before = CLAIMS.size();
        if (IntStream.range(firstBlock, firstBlock + blocks).allMatch(FreePorts::claim)
                && areFree(firstPortOf(firstBlock), blocks)) {
            return true;
        }
        while (CLAIMS.size() > before) {
            CLAIMS.removeLast().close();
        }
        return false;
    }

    private static boolean claim(int block) {
        try {
            return CLAIMS.add(new DatagramSocket(FIRST_CLAIM + block, InetAddress.getLoopbackAddress()));
        } catch (SocketException taken) {
            return false;
        }
    }

    private static int firstPortOf(int block) {
        return LOWEST + block * NodeConfig.PORTS;
    }

    private static boolean isFree(@Nullable InetAddress ip, int port) {
        try {
            new DatagramSocket(port, ip).close();
            new ServerSocket(port, 0, ip).close();
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }
}
