package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.cli.OutputFiles;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.install.InstallFiles;
import com.stagecast.relay.server.join.JoinToken;
import com.stagecast.relay.server.keys.KeyHistory;
import com.stagecast.relay.server.keys.SafeFiles;
import com.stagecast.relay.server.keys.TokenKeyFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "keys", description = "Issue and replace keys. Running nodes take up new files within seconds.")
public final class KeysCommand {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Command(
            name = "issue",
            description = "Give every node in cluster.toml its keys, after you have written or edited it.")
    void issue(
            @Mixin DirOption cluster,
            @Option(names = "--renew-tls", description = "Also replace every TLS key and certificate.")
                    boolean renewTls)
            throws IOException {
        ClusterDir dir = cluster.dir();
        try (Closeable _ = alone(dir)) {
            dir.recordAddresses();
            dir.read().requireRedundancy();
            dir.read().requireCatalogBudget();
            dir.issueKeys(renewTls);
            dir.tokenKeys().check();
            dir.checkTlsFiles();
            InstallFiles.write(dir);
        }
        say("Issued keys for " + dir.read().nodes().size() + " nodes, in "
                + dir.path().resolve("keys") + ".");
    }

    @Command(
            name = "join-token",
            description = "Mint a token with which voice servers join one cell, by 'stagecast node --join'.")
    void joinToken(
            @Mixin DirOption cluster,
            @Option(names = "--cell", required = true, paramLabel = "CELL", description = "The cell that it is for.")
                    String cell,
            @Option(
                            names = "--ttl-s",
                            defaultValue = "86400",
                            paramLabel = "SECONDS",
                            description = "For how long servers can join with it (default: ${DEFAULT-VALUE}).")
                    int lifeS,
            @Option(
                            names = "--out",
                            paramLabel = "FILE",
                            description = "Write it to a file that only you can read, and do not print it.")
                    @Nullable
                    Path out)
            throws IOException {
        if (lifeS < 1) {
            throw new IllegalArgumentException("--ttl-s must be at least 1");
        }
        if (out != null) {
            requirePlaceForToken(out);
        }
        ClusterDir dir = cluster.dir();
        try (Closeable _ = alone(dir)) {
            List<String> cells = dir.read().nodes(Role.BRIDGE).stream()
                    .map(bridge -> bridge.node().cell())
                    .distinct()
                    .toList();
            if (!cells.contains(cell)) {
                throw new IllegalArgumentException(
                        "the cluster file has no cell \"" + cell + "\"; it has " + String.join(", ", cells));
            }
            JoinToken token = JoinToken.mint(
                    dir.keyHistory(),
                    cell,
                    Role.VOICE,
                    System.currentTimeMillis() + 1000L * lifeS,
                    Files.readString(dir.authorityFile()));
            if (!dir.secrets().allowsJoins()) {
                dir.secrets()
                        .allowJoins(dir.read().nodes(Role.REGISTRY).stream()
                                .map(member -> dir.keys(member.name()))
                                .toList());
                if (Files.exists(InstallFiles.folder(dir))) {
                    InstallFiles.write(dir);
                    spec.commandLine()
                            .getErr()
                            .println(
                                    "This is the cluster's first join token. Copy the registry's hosts their files, which now include the cluster key.");
                }
            }
            if (out == null) {
                say(token.text());
            } else {
                SafeFiles.writeSecret(out, token.text() + "\n");
            }
        }
    }

    @Command(name = "rotate-token", description = "Mint with a new token key. The old ones stay trusted.")
    void rotateToken(@Mixin DirOption cluster) throws IOException {
        ClusterDir dir = cluster.dir();
        try (Closeable _ = alone(dir)) {
            dir.tokenKeys().rotate();
        }
        say("Copy " + dir.jwksFile() + " to every host, and then give your backend "
                + dir.secrets().tokenKeyFile() + ".");
    }

    @Command(
            name = "retire-tokens",
            description = "Stop trusting the token keys that rotate-token has replaced. Your own stay.")
    void retireTokens(@Mixin DirOption cluster) throws IOException, InterruptedException {
        ClusterDir dir = cluster.dir();
        TokenKeyFiles.Retirement done;
        try (Closeable _ = alone(dir)) {
            done = dir.tokenKeys().retire();
        }
        KeyRetirement.tellRegistry(dir);
        say("Retired: " + (done.retired().isEmpty() ? "none" : String.join(", ", done.retired())) + ".");
        if (!done.others().isEmpty()) {
            say("Still trusted beside the cluster's own: " + String.join(", ", done.others())
                    + ". To stop trusting one, take it out of the file.");
        }
        say("Copy " + dir.jwksFile() + " to every host.");
    }

    @Command(
            name = "rotate-cluster",
            description =
                    "Take the next of the three steps that replace the cluster key, and with it every node's identity and every shared secret.")
    void rotateCluster(
            @Mixin DirOption cluster,
            @Parameters(paramLabel = "STEP", description = "add, then use, then retire.") KeyHistory.Step step,
            @Option(
                            names = "--force",
                            description =
                                    "Go on though some nodes are not seen to have the last step. They may be cut off until they get their files.")
                    boolean force)
            throws IOException, InterruptedException {
        ClusterDir dir = cluster.dir();
        try (Closeable _ = alone(dir)) {
            KeyHistory before = issuedHistory(dir);
            KeyHistory after = before.take(step);
            if (step != KeyHistory.Step.ADD && !force) {
                KeyRollout.requireEverywhere(dir, before.serial());
            }
            change(dir, after);
        }
        say(
                switch (step) {
                    case ADD -> "Then run 'keys rotate-cluster use'.";
                    case USE ->
                        "Then give your backend the secrets that 'webhook list' shows, and clients " + dir.relayUrl()
                                + "\nWhen those who are connected now have left, run 'keys rotate-cluster retire'.";
                    case RETIRE -> "The old key then opens nothing in the cluster.";
                });
    }

    @Command(
            description =
                    "Stop trusting the identity of a node or a joined server. A node that is still in cluster.toml gets a new one.")
    void revoke(@Mixin DirOption cluster, @Parameters(paramLabel = "NODE") String node) throws IOException {
        ClusterDir dir = cluster.dir();
        if (!Joined.isName(node) && !Files.exists(dir.keys(Names.node(node)).identityFile())) {
            throw new IllegalArgumentException("no keys were issued to a node named " + node);
        }
        sayIssued(revokeIn(dir, node));
        say("Clients refuse the old identity once they have this URL: " + dir.relayUrl());
        say(
                "If its keys were stolen, keep them from that host, and also run 'keys rotate-cluster': it shared secrets with other nodes.");
    }

    /** Records that an identity is revoked, and issues the files that follow from that. */
    public static KeyHistory revokeIn(ClusterDir dir, String node) throws IOException {
        try (Closeable _ = alone(dir)) {
            return issue(dir, issuedHistory(dir).revoke(node));
        }
    }

    /** A new token may take the place of an old one, and of nothing else. */
    private static void requirePlaceForToken(Path file) throws IOException {
        OutputFiles.requireFree(file, true);
        if (OutputFiles.isStream(file)
                || (OutputFiles.holdsData(file) && JoinToken.read(file).isEmpty())) {
            throw new IllegalArgumentException(file + " exists, and is not a file with a join token. Name another");
        }
    }

    /** Each command reads files and then writes them anew, so it must be the only one. */
    private static Closeable alone(ClusterDir dir) throws IOException {
        dir.read(); // which says so if there is no cluster
        return dir.lock();
    }

    /** Issuing first finishes a step that was interrupted, and meets any mistake before the next is recorded. */
    private static KeyHistory issuedHistory(ClusterDir dir) throws IOException {
        KeyHistory history = dir.keyHistory();
        dir.issueKeys(false);
        return history;
    }

    private void change(ClusterDir dir, KeyHistory history) throws IOException {
        sayIssued(issue(dir, history));
    }

    private static KeyHistory issue(ClusterDir dir, KeyHistory history) throws IOException {
        dir.changeKeys(history);
        if (Files.exists(InstallFiles.folder(dir))) {
            InstallFiles.write(dir);
        }
        return history;
    }

    private void sayIssued(KeyHistory history) {
        say("Issued key serial " + history.serial() + ". Copy each host its files.");
    }

    private void say(String line) {
        spec.commandLine().getOut().println(line);
    }
}
