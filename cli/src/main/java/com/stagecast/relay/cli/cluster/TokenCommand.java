package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.server.keys.FreshClaims;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "token", description = "Mint a token with the cluster's own key, as your backend would.")
public final class TokenCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private final DirOption cluster = new DirOption();

    @Option(names = "--role", description = "listener (the default), speaker or admin.")
    private Claims.Access role = Claims.Access.LISTENER;

    @Option(names = "--room", description = "The room that it is for. An admin token without one is for all.")
    private String room = "";

    @Option(
            names = {"--sub", "--participant"},
            paramLabel = "NAME",
            description = "Who it is for.")
    private String participant = "";

    @Option(names = "--ttl-s", paramLabel = "SECONDS", description = "How long it lasts (default: ${DEFAULT-VALUE}).")
    private int lifeS = 3600;

    @Override
    public Integer call() throws IOException {
        if (role != Claims.Access.ADMIN && (room.isEmpty() || participant.isEmpty())) {
            throw new IllegalArgumentException("a listener's or speaker's token needs --room and --sub");
        }
        if (lifeS < 1) {
            throw new IllegalArgumentException("--ttl-s must be at least 1");
        }
        Claims claims = FreshClaims.of(
                Names.participant(participant.isEmpty() ? "admin" : participant),
                room.isEmpty() ? "" : Names.room(room),
                role,
                Duration.ofSeconds(lifeS));
        spec.commandLine().getOut().println(cluster.dir().minter().mint(claims));
        return 0;
    }
}
