package com.stagecast.relay.cli.records;

import com.stagecast.relay.cli.OutputFiles;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.GroupAdmin;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.Durable;
import com.stagecast.relay.raft.store.Reseed;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "records", description = "Look after the replicated records of the registry or of a cell's directory.")
public final class RecordsCommand {
    private static final String ROW = "%-20s %-12s %-8s %14s %30s  %s%n";
    private static final DateTimeFormatter DATE =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Command(description = "Show where each member stands. Exits with 1 unless all are at work under one leader.")
    int status(@Mixin Target target) throws IOException {
        try (GroupAdmin admin = target.connect()) {
            List<Standing> answers = admin.everyStanding();
            List<String> listed = target.nodes().stream().map(Node::name).toList();
            List<String> group = answers.stream()
                    .max(Comparator.comparing(Standing::last))
                    .map(longest -> longest.members().stream().map(Member::name).toList())
                    .orElse(listed);
            List<String> all = Stream.concat(listed.stream(), group.stream().sorted())
                    .distinct()
                    .toList();
            out().printf(ROW, "MEMBER", "STATE", "DISK", "TERM", "LAST ENTRY", "GROUP");
            for (String name : all) {
                answers.stream()
                        .filter(answer -> answer.name().equals(name))
                        .findAny()
                        .ifPresentOrElse(this::print, () -> out().printf("%-20s no answer%n", name));
            }
            answers.stream()
                    .filter(answer -> !answer.news().isEmpty())
                    .forEach(answer -> err().println(answer.name() + ": " + answer.news()));
            troublesOf(answers).forEach(err()::println);
            GroupAdmin.splitAmong(answers).ifPresent(err()::println);
            adviseOnSilentMembers(all, answers);
            boolean isAsListed = Set.copyOf(group).equals(Set.copyOf(listed));
            if (!isAsListed) {
                err().println(
                                "The cluster file and the group list different members. Run `stagecast records set-members`, or mend the file");
            }
            boolean allCaughtUp = answers.stream()
                            .filter(answer -> answer.led() && answer.trouble().isEmpty())
                            .count()
                    == all.size();
            return isAsListed
                            && allCaughtUp
                            && answers.stream().filter(Standing::leads).count() == 1
                    ? 0
                    : 1;
        }
    }

    /** A majority that is behind the other nodes is the wrong side of a difference, which no one member can tell. */
    static List<String> troublesOf(List<Standing> answers) {
        boolean majorityIsBehind =
                answers.stream().anyMatch(answer -> answer.trouble().startsWith(ReplicatedLog.LACKS_RECORDS));
        return answers.stream()
                .filter(answer -> majorityIsBehind && answer.disk() == Standing.Disk.DIFFERENT)
                .findFirst()
                .map(odd -> List.of(odd.name() + " differs from a majority that " + ReplicatedLog.LACKS_RECORDS
                        + ". To keep its records, stop every member, run `stagecast records recover --accept-loss --node "
                        + odd.name() + "`, and start them"))
                .orElseGet(() -> answers.stream()
                        .filter(answer -> !answer.trouble().isEmpty())
                        .map(answer -> answer.name() + " " + answer.trouble())
                        .toList());
    }

    private void adviseOnSilentMembers(List<String> members, List<Standing> answers) {
        List<String> silent = members.stream()
                .filter(name ->
                        answers.stream().noneMatch(answer -> answer.name().equals(name)))
                .toList();
        if (!silent.isEmpty()) {
            String remedy = answers.size() > silent.size()
                    ? "Replace one that is gone for good, with `stagecast records set-members`"
                    : "If they are gone for good, use `stagecast records recover` on a survivor, or with none `stagecast records restore`";
            err().println("Start or reconnect " + String.join(", ", silent) + ". " + remedy
                    + ". docs/storage.md has the steps");
        }
    }

    private void print(Standing member) {
        out().printf(
                        ROW,
                        member.name(),
                        state(member),
                        member.disk().name().toLowerCase(Locale.ROOT),
                        member.term(),
                        member.last().getTerm() + ":" + member.last().getIndex(),
                        member.members().stream().map(Member::name).sorted().collect(Collectors.joining(",")));
    }

    private static String state(Standing member) {
        if (!member.led()) {
            return member.caughtUp() ? "no leader" : "waiting";
        }
        return member.leads() ? "leader" : "caught up";
    }

    @Command(name = "set-members", description = "Make the cluster file's members the group. Start newcomers first.")
    void setMembers(@Mixin Target target) throws IOException, InterruptedException {
        target.requireRedundancy();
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

    @Command(description = "Save all that a running group has acknowledged. It never replaces a file.")
    void backup(
            @Mixin Target target,
            @Option(
                            names = "--unconfirmed",
                            description =
                                    "Save records for which no broker, or not every voice server, has vouched. They may be old.")
                    boolean unconfirmed,
            @Parameters(
                            paramLabel = "PATH",
                            description = "A folder, which gets a dated file; or a new file, or a pipe.")
                    String name)
            throws IOException {
        Path path = Path.of(name);
        if (name.endsWith("/") && !Files.isDirectory(path)) {
            throw new IllegalArgumentException("there is no folder " + path + ". Create it first");
        }
        Path file = Files.isDirectory(path)
                ? path.resolve(target.group().name().replace('/', '-') + "-" + DATE.format(Instant.now()) + ".backup")
                : path;
        requireNew(file);
        byte[] backup;
        try (GroupAdmin admin = target.connect()) {
            backup = admin.backup(unconfirmed).toBytes();
        }
        requireNew(file);
        String done = target.group().name() + " in " + file + " ("
                + (file.equals(path) && !OutputFiles.isStream(file) ? "a new file and no folder, " : "") + backup.length
                + " bytes).";
        if (OutputFiles.isStream(file)) {
            Files.write(file, backup, StandardOpenOption.APPEND);
            err().println("Saved " + done);
        } else {
            Durable.writeForUser(file, backup);
            out().println("Saved " + done);
        }
    }

    /** A group that was put back from an image cannot know it, so its backup must not take the place of a better one. */
    private static void requireNew(Path file) throws IOException {
        if (OutputFiles.holdsData(file)) {
            throw new IllegalArgumentException(
                    file + " exists, and a backup replaces nothing. Name a new file, or a folder to get a dated one");
        }
        OutputFiles.requireFree(file, false);
    }

    @Command(description = "Put a group back to a backup, losing all that came after. Stop every member first.")
    void restore(
            @Mixin Target target,
            @Mixin FencedOption fenced,
            @Option(
                            names = "--node",
                            required = true,
                            paramLabel = "NAME",
                            description = "Any one member on this host.")
                    String node,
            @Option(names = "--other-keys", description = "Take a backup that was made under another cluster key.")
                    boolean otherKeys,
            @Option(names = "--empty", description = "In place of FILE: begin again with no records.") boolean empty,
            @Parameters(paramLabel = "FILE", arity = "0..1") @Nullable Path file)
            throws IOException {
        if (empty == (file != null)) {
            throw new IllegalArgumentException("name a backup, or else give --empty");
        }
        Archive backup = file == null ? Archive.empty(target.group().name()) : read(file);
        Archive.Origin origin = backup.origin();
        if (origin.clusterKey().length > 0 && !otherKeys && !target.isOwn(origin.clusterKey())) {
            throw new IllegalArgumentException(
                    file + " was made by another cluster, or by this one under a key that it "
                            + "no longer has. If it is the backup that you want, add --other-keys");
        }
        target.change(node, records -> Reseed.restore(records, target.group(), backup, fenced.brokers(target)));
        if (empty) {
            ordered(target, node, "begin again with no records.");
        } else if (origin.takenMs() == 0) {
            ordered(
                    target,
                    node,
                    "go back to " + file + ", and lose all that came after. "
                            + "An older build made that backup, which does not say when, or of which cluster.");
        } else {
            Instant taken = Instant.ofEpochMilli(origin.takenMs()).truncatedTo(ChronoUnit.SECONDS);
            ordered(target, node, "go back to " + taken + ", and lose all that came after.");
        }
    }

    private static Archive read(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IllegalArgumentException(file + " is a folder. Name the backup in it that you want");
        }
        byte[] bytes = Files.readAllBytes(file);
        try {
            return Archive.read(bytes);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot restore " + file + ": " + e.getMessage(), e);
        }
    }

    @Command(description = "Go on from the survivors, losing what only the others had. Stop every member first.")
    void recover(
            @Mixin Target target,
            @Mixin FencedOption fenced,
            @Option(
                            names = "--node",
                            required = true,
                            paramLabel = "NAME",
                            description = "Any one survivor on this host.")
                    String node,
            @Option(names = "--accept-loss", description = "Go on although that survivor's own log is not whole.")
                    boolean acceptLoss)
            throws IOException {
        target.change(node, records -> Reseed.recover(records, target.group(), acceptLoss, fenced.brokers(target)));
        ordered(target, node, "go on from the longest log among them, and lose what only the others had.");
    }

    private void ordered(Target target, String node, String outcome) {
        out().println("Start every member that the cluster file lists. Once all have answered " + node + ", "
                + target.group().name() + " will " + outcome);
        out().println(
                        "Each member keeps what it had in its set-aside. Nothing is replaced if the group goes on without "
                                + node + " first.");
        if (target.group().role() == Role.REGISTRY) {
            out().println("Every room's floor will then be free. Give each back with 'stagecast floor grant'.");
            out().println(
                            "Grants wait until every broker has answered or is fenced. 'stagecast records status' names those that have not.");
        }
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }

    private PrintWriter err() {
        return spec.commandLine().getErr();
    }
}
