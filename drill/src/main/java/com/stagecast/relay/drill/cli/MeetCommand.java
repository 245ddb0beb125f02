package com.stagecast.relay.drill.cli;

import com.stagecast.relay.drill.hosts.Plan;
import com.stagecast.relay.drill.judge.Verdict;
import com.stagecast.relay.drill.meet.Attendee;
import com.stagecast.relay.drill.meet.Meeting;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A series of drills on many machines, with the same command on each. */
@Command(
        name = "meet",
        description = "Run it on every machine. They meet, share out each plan's hosts, play the plans in turn,"
                + " and leave the records and reports on the meeting's machine.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required
public final class MeetCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "MEETING",
            description = "The name or address of the machine at which all meet. It plays no part.")
    private String meeting;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "PLAN", description = "Folders that 'drill plan' wrote.")
    private List<Path> folders;

    @Option(
            names = "--machines",
            required = true,
            paramLabel = "N",
            description = "How many run this command, with the meeting's and any spares.")
    private int machines;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "Where the meeting keeps records and reports.")
    private Path out;

    @Option(
            names = "--work",
            paramLabel = "DIR",
            description = "Where nodes keep their data. Default: ${DEFAULT-VALUE}.")
    private Path work = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--port", paramLabel = "N", description = "The meeting's TCP port. Default: ${DEFAULT-VALUE}.")
    private int port = 13_000;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "How long machines may take to come, and nodes to get ready. Default: ${DEFAULT-VALUE}.")
    private int patienceS = 120;

    @Option(
            names = "--address",
            paramLabel = "IP",
            description = "This machine's. Default: the one from which it reaches the meeting.")
    private @Nullable InetAddress address;

    @Override
    public Integer call() throws IOException {
        List<Plan> plans = new ArrayList<>();
        for (Path folder : folders) {
            plans.add(Plan.read(folder));
            int needed = plans.getLast().hosts().hosts().size() + 1;
            if (machines < needed) {
                throw new IllegalArgumentException(
                        "%s needs %d machines, with the meeting's".formatted(folder, needed));
            }
        }
        InetSocketAddress at = new InetSocketAddress(meeting, port);
        if (at.isUnresolved() || patienceS < 1) {
            throw new IllegalArgumentException(
                    at.isUnresolved() ? "cannot resolve " + meeting : "--patience must be at least 1");
        }
        try {
            InetAddress own = address == null ? addressTowards(at) : address;
            if (own.equals(at.getAddress()) || (address == null && own.isLoopbackAddress())) {
                // A machine's own name often stands for a loopback address there, at which no other could reach it.
                return new Meeting(folders, plans, out, System.out::println)
                        .hold(address == null ? new InetSocketAddress(port) : at, machines - 1, patienceS * 1000L)
                        .exitStatus();
            }
            new Attendee(folders, plans, own, work, System.out::println).attend(at, patienceS * 1000L);
            return 0;
        } catch (IOException e) {
            System.err.println("VOID: " + e.getMessage());
            return Verdict.VOID.exitStatus();
        }
    }

    private static InetAddress addressTowards(InetSocketAddress peer) throws IOException {
        try (DatagramSocket route = new DatagramSocket()) {
            route.connect(peer);
            return route.getLocalAddress();
        }
    }
}
