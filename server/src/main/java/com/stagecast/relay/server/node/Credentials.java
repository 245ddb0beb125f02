package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.TokenKeys;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.host.http.TlsFiles;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.server.keys.KeySource;
import com.stagecast.relay.server.keys.SafeFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's identity, token keys and TLS certificate, which follow their files. A file that is unusable changes nothing. */
final class Credentials implements Tokens, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
    private static final int CHECK_EVERY_S = 2;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("credentials").daemon().factory());
    private final Node node;
    private final Keyring keyring;
    private final Path jwks;
    private final KeySource keys;
    private final Counters counters;
    private final Scribe scribe = new Scribe("key-history");
    private final Consumer<String> remember;
    private volatile TokenKeys tokens;
    private @Nullable TlsFiles tls;
    private volatile List<String> loaded;
    private volatile Enrolment.File tokensFile;

    /** @param keyHistory where it keeps the token keys that it has trusted, for listeners who bring a receipt, and to know a stale file */
    Credentials(Node node, Path jwks, Path keyHistory, KeySource keys, Counters counters) throws IOException {
        this(node, jwks, keyHistory, history -> remember(keyHistory, history), keys, counters);
    }

    Credentials(Node node, Path jwks, Path keyHistory, Consumer<String> remember, KeySource keys, Counters counters)
            throws IOException {
        this.remember = remember;
        this.node = node;
        this.jwks = jwks;
        this.keys = keys;
        this.counters = counters;
        tokensFile = readTokenKeys();
        loaded = readFiles();
        keyring = new Keyring(keys.read(node));
        // Last of what can fail, since it starts a write that only close() waits for.
        tokens = verifier(
                tokensFile.text(),
                Files.isReadable(keyHistory) ? new String(Files.readAllBytes(keyHistory), UTF_8) : "");
        counters.get("key_serial").set(keyring.current().serial());
        var _ = timer.scheduleWithFixedDelay(this::follow, CHECK_EVERY_S, CHECK_EVERY_S, TimeUnit.SECONDS);
    }

    @Override
    public Claims verify(String token, long wallMs) throws BadTokenException {
        return tokens.verify(token, wallMs);
    }

    @Override
    public boolean wasSignedByRetiredKey(String token, long wallMs) {
        return tokens.wasSignedByRetiredKey(token, wallMs);
    }

    @Override
    public int deniedKeyCount() {
        return tokens.deniedKeyCount();
    }

    Keyring keyring() {
        return keyring;
    }

    /** The token keys in use, as their file had them. */
    Enrolment.File jwks() {
        return tokensFile;
    }

    /** Loaded on first use, since many nodes serve no HTTPS. */
    synchronized TlsFiles tls() throws IOException {
        if (tls == null) {
            tls = keys.tls();
        }
        return tls;
    }

    synchronized void follow() {
        try {
            List<String> current = readFiles();
            if (!current.equals(loaded)) {
                followIdentity();
                followTokenKeys();
                if (tls != null) {
                    tls.reload();
                }
                loaded = current;
                counters.get("credential_reloads_total").increment();
                LOG.info("reloaded the keys and the TLS certificate");
            } else if (readTokenKeys().changedMs() > tokensFile.changedMs()) {
                followTokenKeys(); // Joined servers go by the date.
            }
            counters.get("credentials_unusable").set(0);
            if (tls != null) {
                counters.get("certificate_expiry_seconds").set(tls.expiry().getEpochSecond());
            }
        } catch (IOException | IllegalArgumentException e) {
            if (counters.get("credentials_unusable").value() == 0) {
                LOG.warn("keeping the credentials that are in use: {}", e.toString());
            }
            counters.get("credentials_unusable").set(1);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        scribe.close();
    }

    /** A stale copy of the file must not bring back what was revoked, nor another cluster's cut this node off. */
    private void followIdentity() throws IOException {
        KeySet next = keys.read(node);
        KeySet now = keyring.current();
        if (next.serial() < now.serial() || !next.isRelatedTo(now)) {
            throw new IllegalArgumentException(
                    keys.origin() + " is older than the keys in use, or shares no cluster key with them");
        }
        if (next.serial() > now.serial()) {
            keyring.replace(next);
            counters.get("key_serial").set(next.serial());
        }
    }

    /** The set has no serial, since it is edited by hand. Hosts' clocks differ, so its date alone is not held against it. */
    private void followTokenKeys() throws IOException {
        Enrolment.File next = readTokenKeys();
        if (next.changedMs() < tokensFile.changedMs() && tokens.isAnyRetiredIn(next.text())) {
            throw new IllegalArgumentException(jwks + " is older than the keys in use, and has one that was retired");
        }
        tokens = verifier(next.text(), tokens.history());
        tokensFile = next;
    }

    private Enrolment.File readTokenKeys() throws IOException {
        long changedMs = Files.getLastModifiedTime(jwks).toMillis();
        return new Enrolment.File(Files.readString(jwks), changedMs);
    }

    private List<String> readFiles() throws IOException {
        return Stream.concat(Stream.of(Files.readString(jwks)), keys.contents().stream())
                .toList();
    }

    private TokenKeys verifier(String set, String earlier) {
        try {
            TokenKeys next = new TokenKeys(set, earlier, keyring.denyList());
            if (!next.history().equals(earlier)) {
                scribe.thread.execute(() -> remember.accept(next.history()));
            }
            return next;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(jwks + ": " + e.getMessage(), e);
        }
    }

    /** A node must start, and take new keys, even on a disk that is full or hangs. */
    private static void remember(Path keyHistory, String history) {
        try {
            Files.createDirectories(keyHistory.resolve("..").normalize());
            SafeFiles.writePublic(keyHistory, history);
        } catch (IOException e) {
            LOG.warn("retired token keys will be forgotten at the next start: {}", e.toString());
        }
    }
}
