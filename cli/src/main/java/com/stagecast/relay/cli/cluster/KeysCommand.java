package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.install.InstallFiles;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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
        dir.issueKeys(renewTls);
        InstallFiles.write(dir);
        say("Issued keys for " + dir.read().nodes().size() + " nodes, in "
                + dir.path().resolve("keys") + ".");
    }

    @Command(name = "rotate-token", description = "Mint with a new token key. The old ones stay trusted.")
    void rotateToken(@Mixin DirOption cluster) throws IOException {
        ClusterDir dir = cluster.dir();
        dir.rotateTokenKey();
        say("Copy " + dir.jwksFile() + " to every host, and then give your backend "
                + dir.secrets().tokenKeyFile() + ".");
    }

    @Command(name = "retire-tokens", description = "Stop trusting every token key but the newest.")
    void retireTokens(@Mixin DirOption cluster) throws IOException {
        ClusterDir dir = cluster.dir();
        dir.trustOnlyNewestTokenKey();
        say("Copy " + dir.jwksFile() + " to every host.");
    }

    private void say(String line) {
        spec.commandLine().getOut().println(line);
    }
}
