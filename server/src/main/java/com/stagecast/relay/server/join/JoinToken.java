package com.stagecast.relay.server.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.server.config.Spelling;
import com.stagecast.relay.server.keys.KeyHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster key's leave to enrol servers of one role in one cell, until a time. The token key cannot sign one, so an
 * application's backend gets no way to a cell's secrets.
 *
 * @param authority the cluster's {@code ca.pem}, by which the bearer knows the registry
 */
public record JoinToken(String cell, Role role, long expiresAtMs, String authority, byte[] signature) {
    private static final String PREFIX = "stagecast-join-1.";
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final String PURPOSE = "join token";

    public static JoinToken mint(KeyHistory keys, String cell, Role role, long expiresAtMs, String authority) {
        byte[] body = new JoinToken(cell, role, expiresAtMs, authority, new byte[0])
                .body()
                .toBytes();
        return new JoinToken(cell, role, expiresAtMs, authority, keys.newest().sign(PURPOSE, body));
    }

    /** Empty for any other text. It does not check the signature. */
    public static Optional<JoinToken> parse(String text) {
        if (!text.startsWith(PREFIX)) {
            return Optional.empty();
        }
        try {
            Reader in = new Reader(Base64.getUrlDecoder().decode(text.substring(PREFIX.length())));
            return Optional.of(new JoinToken(
                    in.text(), in.choice(Role.values()), in.varint(), in.text(), in.raw(SigningKey.SIGNATURE_BYTES)));
        } catch (MalformedException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    /** The same for a file, as any editor may have saved it. */
    public static Optional<JoinToken> read(Path file) throws IOException {
        return Files.isDirectory(file)
                ? Optional.empty()
                : parse(new String(Files.readAllBytes(file), UTF_8)
                        .replace(BYTE_ORDER_MARK, "")
                        .strip());
    }

    public String text() {
        return PREFIX
                + Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(body().raw(signature).toBytes());
    }

    /** Why it does not let this node join, or null if it does. Only the newest key counts, or a stolen token would fetch its successor. */
    @Nullable
    RefusedException faultFor(Node node, KeyHistory keys, long nowMs) {
        if (!SigningKey.verify(keys.newest().publicKey(), PURPOSE, body().toBytes(), signature)) {
            return refusal(
                    Problem.UNAUTHENTICATED, "is of another cluster, or from before the cluster key was replaced");
        } else if (nowMs > expiresAtMs) {
            return refusal(Problem.UNAUTHENTICATED, "expired at " + Instant.ofEpochMilli(expiresAtMs));
        } else if (!node.cell().equals(cell) || !node.roles().equals(List.of(role))) {
            return refusal(Problem.FORBIDDEN, "is only for the role " + Spelling.of(role) + " in the cell " + cell);
        }
        return null;
    }

    static RefusedException refusal(Problem problem, String fault) {
        return new RefusedException(problem, "the join token " + fault + ". Mint one with `stagecast keys join-token`");
    }

    private Writer body() {
        return new Writer().text(cell).choice(role).varint(expiresAtMs).text(authority);
    }
}
