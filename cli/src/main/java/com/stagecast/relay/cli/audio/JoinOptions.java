package com.stagecast.relay.cli.audio;

import com.stagecast.relay.cli.cluster.DirOption;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.keys.FreshClaims;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which relay and room, as whom: a URL and a token, or else the local cluster and a token minted with its key. */
final class JoinOptions {
    private static final Duration TOKEN_LIFE = Duration.ofDays(1);

    @Mixin
    private final DirOption cluster = new DirOption();

    @Option(
            names = "--url",
            defaultValue = "${env:STAGECAST_URL:-}",
            description = "The relay, as stagecast://... (default: $STAGECAST_URL, or else the cluster in --dir).")
    private String url = "";

    @Option(names = "--token", description = "A token for the room. Without one, give --room.")
    private String token = "";

    @Option(names = "--room", description = "Mint a token for this room with the key of the cluster in --dir.")
    private String room = "";

    @Option(
            names = {"--sub", "--participant"},
            paramLabel = "NAME",
            description = "Whom to mint the token for.")
    private String participant = "";

    @Option(
            names = "--wait-s",
            paramLabel = "SECONDS",
            description = "How long to wait for a seat or the floor (default: ${DEFAULT-VALUE}).")
    private int waitS = 30;

    String url() throws IOException {
        return url.isEmpty() ? localCluster().relayUrl() : url;
    }

    String token(Claims.Access role, String usualParticipant) throws IOException {
        if (token.isEmpty() == room.isEmpty() || !(token.isEmpty() || participant.isEmpty())) {
            throw new IllegalArgumentException("give either --token, or --room and perhaps --sub");
        }
        if (!token.isEmpty()) {
            return token;
        }
        String name = Names.participant(participant.isEmpty() ? usualParticipant : participant);
        return localCluster().minter().mint(FreshClaims.of(name, Names.room(room), role, TOKEN_LIFE));
    }

    Duration patience() {
        if (waitS < 1) {
            throw new IllegalArgumentException("--wait-s must be at least 1");
        }
        return Duration.ofSeconds(waitS);
    }

    private ClusterDir localCluster() throws IOException {
        cluster.dir().read(); // It says what to do if there is none.
        return cluster.dir();
    }
}
