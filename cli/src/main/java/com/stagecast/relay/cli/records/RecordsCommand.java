package com.stagecast.relay.cli.records;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.cli.OutputFiles;
import com.stagecast.relay.cli.cluster.DirOption;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.GroupAdmin;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.Durable;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.server.ClusterDir;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "records", description = "Look after the replicated records of the registry or of a cell's directory.")
public final class RecordsCommand {
    private static final String ROW = "%-20s %-12s %-8s %14s %30s  %s%n";

    @Spec
    private CommandSpec spec = CommandSpec.create();

    /** Which replica group of which cluster. */
    static final class Target {
        @Mixin
        private final DirOption cluster = new DirOption();

        @Option(names = "--cell", description = "This cell's directory, and not the registry.")
        private String cell = "";

        Group group() {
            return new Group(cell.isEmpty() ? Role.REGISTRY : Role.DIRECTORY, cell);
        }

        List<Node> nodes() throws IOException {
            List<Node> nodes = cluster.dir().read().seeds().stream()
                    .filter(node -> group().admits(node.roles(), node.cell()))
                    .toList();
            if (nodes.isEmpty()) {
                throw new IllegalArgumentException("the cluster file has no member of " + group().name());
            }
            return nodes;
        }

        GroupAdmin connect() throws IOException {
            ClusterDir dir = cluster.dir();
            for (Node node : nodes()) {
                if (Files.exists(dir.keys(node.name()).identityFile())) {
                    return new GroupAdmin(
                            new Keyring(dir.keys(node.name()).read(node)).identity(),
                            group(),
                            group().membersAmong(nodes()));
                }
            }
            throw new Failure(dir.path() + " has the keys of no member of " + group().name());
        }

        Path data(String node) throws IOException {
            if (nodes().stream().noneMatch(member -> member.name().equals(node))) {
                throw new IllegalArgumentException(node + " is not a member of " + group().name());
            }
            return cluster.dir().records(node, group().role());
        }
    }

    @Command(description = "Show where each member stands. Exits with 1 unless all have caught up under a leader.")
    int status(@Mixin Target target) throws IOException {
        try (GroupAdmin admin = target.connect()) {
            List<Standing> answers = admin.status();
            out().printf(ROW, "MEMBER", "STATE", "DISK", "TERM", "LAST ENTRY", "GROUP");
            for (Node node : target.nodes()) {
                answers.stream()
                        .filter(answer -> answer.name().equals(node.name()))
                        .findAny()
                        .ifPresentOrElse(this::print, () -> out().printf("%-20s no answer%n", node.name()));
            }
            boolean allCaughtUp = answers.stream().filter(Standing::caughtUp).count()
                    == target.nodes().size();
            return allCaughtUp && answers.stream().anyMatch(Standing::leads) ? 0 : 1;
        }
    }

    private void print(Standing member) {
        out().printf(
                        ROW,
                        member.name(),
                        member.leads() ? "leader" : member.caughtUp() ? "caught up" : "waiting",
                        member.disk().name().toLowerCase(Locale.ROOT),
                        member.term(),
                        member.last().getTerm() + ":" + member.last().getIndex(),
                        member.members().stream().map(Member::name).sorted().collect(Collectors.joining(",")));
    }

    @Command(name = "set-members", description = "Make the cluster file's members the group. Start newcomers first.")
    void setMembers(@Mixin Target target) throws IOException {
        try (GroupAdmin admin = target.connect()) {
            admin.setMembers();
        }
        String names = target.nodes().stream().map(Node::name).collect(Collectors.joining(", "));
        out().println("The members of " + target.group().name() + " are now " + names + ".");
    }

    @Command(
            name = "stop-waiting",
            description = {
                "Have a group that waits for a dead member go on without it.",
                "Do not use it if a running member's disk was put back from an image: that may lose writes."
            })
    void stopWaiting(@Mixin Target target) throws IOException, InterruptedException {
        try (GroupAdmin admin = target.connect()) {
            List<String> absent = admin.stopWaiting();
            out().println(target.group().name() + " has a leader"
                    + (absent.isEmpty() ? "." : ", and goes on without " + String.join(", ", absent) + "."));
        }
    }

    @Command(description = "Save all that a running group has acknowledged.")
    void backup(
            @Mixin Target target,
            @Option(names = "--overwrite", description = OutputFiles.OVERWRITE_HELP) boolean overwrite,
            @Parameters(paramLabel = "FILE") Path file)
            throws IOException {
        OutputFiles.requireFree(file, overwrite);
        try (GroupAdmin admin = target.connect()) {
            byte[] backup = admin.backup().toBytes();
            OutputFiles.requireFree(file, overwrite);
            Durable.write(file, backup);
        }
        out().println("Saved " + target.group().name() + " in " + file + " (" + Files.size(file) + " bytes).");
    }

    @Command(description = "Put a group back to a backup, losing all that came after. Stop every member first.")
    void restore(
            @Mixin Target target,
            @Option(
                            names = "--node",
                            required = true,
                            paramLabel = "NAME",
                            description = "Any one member on this host.")
                    String node,
            @Parameters(paramLabel = "FILE") Path file)
            throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        Archive backup;
        try {
            backup = Archive.read(bytes);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot restore " + file + ": " + e.getMessage(), e);
        }
        reseeded(target, node, Reseed.restore(target.data(node), target.group(), backup, System.currentTimeMillis()));
    }

    @Command(description = "Go on from one survivor, losing what only the others had. Stop every member first.")
    void recover(
            @Mixin Target target,
            @Option(
                            names = "--node",
                            required = true,
                            paramLabel = "NAME",
                            description = "The survivor with the highest last entry, on this host.")
                    String node)
            throws IOException {
        reseeded(target, node, Reseed.recover(target.data(node), target.group(), System.currentTimeMillis()));
    }

    private void reseeded(Target target, String node, Path former) {
        out().println(node + " now holds the records of " + target.group().name() + ". What it had is in " + former
                + ".");
        out().println("Start every member that the cluster file lists, and the others will copy them.");
        if (target.group().role() == Role.REGISTRY) {
            out().println("Every room's floor will then be free. Give each back with 'stagecast floor grant'.");
        }
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
