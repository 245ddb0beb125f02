package com.stagecast.relay.drill.soak;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.stagecast.relay.server.node.NodeMain;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;

/** An ordinary node that answers each line on its standard input with the bytes that survive a full collection. */
public final class SoakNode {
    private SoakNode() {}

    public static void main(String[] args) {
        Thread.ofPlatform().daemon().name("soak").start(SoakNode::answer);
        NodeMain.main(args);
    }

    private static void answer() {
        try (BufferedReader in = new BufferedReader(new InputStreamReader(System.in, US_ASCII))) {
            while (in.readLine() != null) {
                System.gc();
                // As the collector left each pool, since the node goes on allocating meanwhile.
                System.out.println(ManagementFactory.getMemoryPoolMXBeans().stream()
                        .filter(pool -> pool.getCollectionUsage() != null)
                        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                        .sum());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
