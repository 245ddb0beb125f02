package com.stagecast.relay.server.keys;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.nimbusds.jose.jwk.OctetKeyPair;
import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Places;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.text.ParseException;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The folder with a cluster's root secrets. It stays with the operator: no node needs it, but to enrol servers. */
public record Secrets(Path folder) {
    /** The cluster key is written last, so its presence means that the rest is whole. */
    public boolean exist() {
        return Files.exists(clusterKeyFile());
    }

    public void generate() throws IOException {
        Authority.Pem authority = Authority.generate();
        SafeFiles.writeSecret(folder.resolve("authority.key"), authority.key());
        SafeFiles.writePublic(folder.resolve("authority.pem"), authority.certificate());
        SafeFiles.writeSecret(tokenKeyFile(), new Minter(SigningKey.generate(new SecureRandom())).privateJwk() + "\n");
        byte[] secret = SigningKey.generate(new SecureRandom()).secret();
        SafeFiles.writeSecret(clusterKeyFile(), Base64.getEncoder().encodeToString(secret) + "\n");
    }

    /** The one in use. */
    public SigningKey clusterKey() throws IOException {
        return history().trusted().getFirst();
    }

    public KeyHistory history() throws IOException {
        SigningKey first = new SigningKey(
                Base64.getDecoder().decode(Files.readString(clusterKeyFile()).strip()));
        try {
            return KeyHistory.of(first, Files.exists(historyFile()) ? Files.readAllLines(historyFile()) : List.of());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(historyFile() + " is damaged: " + e.getMessage(), e);
        }
    }

    public void record(KeyHistory history) throws IOException {
        SafeFiles.writeSecret(historyFile(), String.join("\n", history.lines()) + "\n");
    }

    /** Whether the registry's members are given the cluster key, with which they enrol servers. */
    public boolean allowsJoins() {
        return Files.exists(joinsFile());
    }

    /** Gives these members the cluster key, as every issue of keys does from now on. */
    public void allowJoins(List<NodeKeys> members) throws IOException {
        for (NodeKeys member : members) {
            requireNoStepLost(history(), member);
        }
        for (NodeKeys member : members) {
            lendClusterKey(member.enrolment());
        }
        SafeFiles.writePublic(
                joinsFile(), "While this file exists, the registry's members are given the cluster key.\n");
    }

    /** Those that exist of the files from which {@link #history} is read. */
    public List<Path> clusterKeyFiles() {
        return Stream.of(historyFile(), clusterKeyFile()).filter(Files::exists).toList();
    }

    private void lendClusterKey(Secrets to) throws IOException {
        for (Path file : clusterKeyFiles()) {
            SafeFiles.writeSecret(to.folder.resolve(file.getFileName()), Files.readString(file));
        }
    }

    private Path joinsFile() {
        return folder.resolve("joins-allowed");
    }

    /** A private JSON Web Key, with which the application's backend can mint tokens. */
    public Path tokenKeyFile() {
        return folder.resolve("token.jwk");
    }

    public Minter minter() throws IOException {
        try {
            return new Minter(new SigningKey(
                    OctetKeyPair.parse(Files.readString(tokenKeyFile())).getDecodedD()));
        } catch (ParseException e) {
            throw new IllegalArgumentException(tokenKeyFile() + " is not a private Ed25519 JSON Web Key", e);
        }
    }

    public String authorityCertificate() throws IOException {
        return Files.readString(folder.resolve("authority.pem"));
    }

    /** Gives each node its identity, and a TLS certificate if it has none, has outgrown ours, or {@code renewTls} is set. */
    public void issue(List<NodeConfig> nodes, Function<String, NodeKeys> keysOf, boolean renewTls) throws IOException {
        KeyHistory history = history();
        Authority authority = new Authority(
                new Authority.Pem(authorityCertificate(), Files.readString(folder.resolve("authority.key"))));
        for (NodeConfig node : nodes) {
            if (!Files.exists(keysOf.apply(node.name()).identityFile())) {
                requireNamesThatTheApiTakes(node.node());
            }
            requireNoStepLost(history, keysOf.apply(node.name()));
        }
        for (NodeConfig node : nodes) {
            NodeKeys keys = keysOf.apply(node.name());
            keys.write(history.keysOf(node.node()));
            if (allowsJoins() && node.node().has(Role.REGISTRY)) {
                lendClusterKey(keys.enrolment());
            }
            if (renewTls
                    || !Files.exists(keys.certificateFile())
                    || Files.exists(keys.renewingFile())
                    || authority.hasOutgrown(
                            Files.readString(keys.certificateFile(), ISO_8859_1),
                            node.certifiedIps(),
                            node.hostNames())) {
                keys.write(authority.issue(node.name(), node.certifiedIps(), node.hostNames()));
            }
        }
    }

    /** Keys from fewer steps would bring back the cluster keys and the identities that the lost steps ended. */
    private void requireNoStepLost(KeyHistory history, NodeKeys keys) throws IOException {
        int issued = keys.issued().map(KeySet::serial).orElse(0);
        if (issued > history.serial()) {
            throw new IllegalArgumentException(historyFile() + " is missing or old: it has " + history.serial()
                    + " steps, and " + keys.identityFile() + " was issued after " + issued
                    + ". Put back its latest copy");
        }
    }

    /** The cluster file takes longer ones, so that nodes which already have them still start. */
    private static void requireNamesThatTheApiTakes(Node node) {
        try {
            Names.node(node.name());
            Places.check(node);
            if (!node.cell().isEmpty()) {
                Names.cell(node.cell());
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("node " + node.name() + ": " + e.getMessage(), e);
        }
    }

    private Path historyFile() {
        return folder.resolve("cluster.history");
    }

    private Path clusterKeyFile() {
        return folder.resolve("cluster.key");
    }
}
