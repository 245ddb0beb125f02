package com.stagecast.relay.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.HostNames;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.join.TokenKeysInUse;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.keys.KeyHistory;
import com.stagecast.relay.server.keys.NodeKeys;
import com.stagecast.relay.server.keys.SafeFiles;
import com.stagecast.relay.server.keys.Secrets;
import com.stagecast.relay.server.keys.TokenKeyFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The folder that holds a cluster's description, keys and data. A host needs only the public files and its own nodes'
 * keys.
 *
 * <pre>
 * cluster.toml  jwks.json  ca.pem  relay.url    public
 * keys/NODE/                                    one node's secrets
 * secrets/                                      the operator's
 * data/NODE/                                    what a node has stored
 * </pre>
 */
public record ClusterDir(Path path) {
    /** Enough that when a cell's 200,000 listeners start afresh at once, each door's share fits its socket. */
    private static final int MAX_DOORS = 48;

    /** Writes the cluster file, and then {@link #issueKeys}. Secrets and data that are already there stay. */
    public static ClusterDir create(Path path, ClusterFile file) throws IOException {
        ClusterDir dir = new ClusterDir(path);
        String toml = file.toToml();
        ClusterFile.parse(toml);
        SafeFiles.writePublic(dir.clusterFile(), toml);
        dir.issueKeys(false);
        return dir;
    }

    /** Generates the root secrets if the cluster is new, and brings every node's keys into line with the file. */
    public void issueKeys(boolean renewTls) throws IOException {
        ClusterFile file = read();
        Secrets secrets = secrets();
        if (!secrets.exist()) {
            // A host is sent its nodes' keys, but no URL.
            if (Files.exists(relayUrlFile())
                    || file.names().stream()
                            .anyMatch(name -> Files.exists(keys(name).identityFile()))) {
                throw new IllegalArgumentException(
                        "this cluster already has keys, but its secrets are not in " + secrets.folder());
            }
            secrets.generate();
        }
        if (!Files.exists(jwksFile())) {
            SafeFiles.writePublic(jwksFile(), secrets.minter().jwks() + "\n");
        }
        if (!Files.exists(authorityFile())) {
            SafeFiles.writePublic(authorityFile(), secrets.authorityCertificate());
        }

        secrets.issue(file.nodes(), this::keys, renewTls);
        SigningKey used = secrets.clusterKey();
        RelayUrl url =
                new RelayUrl(doors(file), used.publicKey(), secrets.history().revokedUnder(used));
        SafeFiles.writePublic(relayUrlFile(), url + "\n");
    }

    /** Records the present addresses of the cluster file's DNS names, which all that reads the file then goes by. */
    public void recordAddresses() throws IOException {
        String addresses = ClusterFile.lookUpNames(clusterFile());
        if (!addresses.isEmpty() || Files.exists(addressesFile())) {
            SafeFiles.writePublic(addressesFile(), addresses);
        }
    }

    /** When the files that {@link #read} reads were last changed. */
    public long describedAtMs() {
        return Math.max(
                clusterFile().toFile().lastModified(), addressesFile().toFile().lastModified());
    }

    public Path addressesFile() {
        return HostNames.fileBeside(clusterFile());
    }

    /** Throws if a node could not start with its TLS files, which may have come from another authority. */
    public void checkTlsFiles() throws IOException {
        for (String name : read().names()) {
            var _ = keys(name).tls();
        }
    }

    /** Waits until no other process is changing the keys, or starting or stopping nodes. Close it to let the next go on. */
    public Closeable lock() throws IOException {
        FileChannel file = FileChannel.open(path.resolve(".lock"), CREATE, WRITE);
        try {
            var _ = file.lock();
            return file;
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Records a change of the cluster's keys, and issues every node what follows from it. */
    public void changeKeys(KeyHistory history) throws IOException {
        secrets().record(history);
        issueKeys(false);
    }

    public KeyHistory keyHistory() throws IOException {
        requireSecrets();
        return secrets().history();
    }

    public TokenKeyFiles tokenKeys() throws IOException {
        requireSecrets();
        return new TokenKeyFiles(jwksFile(), secrets());
    }

    public Minter minter() throws IOException {
        return tokenKeys().minter(() -> TokenKeysInUse.at(this));
    }

    private void requireSecrets() throws IOException {
        if (!secrets().exist()) {
            read();
            throw new IllegalArgumentException("this needs the cluster's secrets, which are not in "
                    + secrets().folder());
        }
    }

    public boolean exists() {
        return Files.exists(clusterFile());
    }

    public ClusterFile read() throws IOException {
        if (!exists()) {
            throw new IllegalArgumentException("there is no cluster in " + path
                    + ": 'stagecast up' starts a local one, and --dir names another folder");
        }
        return ClusterFile.read(clusterFile());
    }

    public Path clusterFile() {
        return path.resolve("cluster.toml");
    }

    /** The public keys that tokens are checked against. */
    public Path jwksFile() {
        return path.resolve("jwks.json");
    }

    /** The certificate that HTTPS clients must trust. */
    public Path authorityFile() {
        return path.resolve("ca.pem");
    }

    public String relayUrl() throws IOException {
        return Files.readString(relayUrlFile()).strip();
    }

    public List<URI> apiUrls() throws IOException {
        return read().nodes(Role.REGISTRY).stream()
                .map(node -> URI.create(node.url(NodeConfig.Service.API)))
                .toList();
    }

    /** Calls the API with tokens that it mints itself. */
    public ApiClient adminClient() throws IOException {
        Minter minter = minter();
        return new ApiClient(
                apiUrls(),
                () -> minter.mint(FreshClaims.of("cli", "", Claims.Access.ADMIN, Duration.ofMinutes(1))),
                authorityFile());
    }

    public Secrets secrets() {
        return new Secrets(path.resolve("secrets"));
    }

    public NodeKeys keys(String node) {
        return new NodeKeys(path.resolve("keys").resolve(node));
    }

    public Path data(String node) {
        return path.resolve("data").resolve(node);
    }

    /** The token keys that a node has trusted. */
    public Path tokenKeyHistory(String node) {
        return data(node).resolve("token-keys.json");
    }

    /** Where a node keeps its copy of the registry, or of its cell's directory. */
    public Path records(String node, Role role) {
        return data(node).resolve(role.name().toLowerCase(Locale.ROOT));
    }

    public Path relayUrlFile() {
        return path.resolve("relay.url");
    }

    /** The first voice server of every cell, then the second of each, and so on. */
    private static List<InetSocketAddress> doors(ClusterFile file) {
        Map<String, Integer> seenInCell = new HashMap<>();
        Map<String, Integer> rank = new HashMap<>();
        List<NodeConfig> servers = file.nodes(Role.VOICE);
        servers.forEach(
                server -> rank.put(server.name(), seenInCell.merge(server.node().cell(), 1, Integer::sum)));
        return servers.stream()
                .sorted(Comparator.comparing(server -> rank.getOrDefault(server.name(), 0)))
                .limit(MAX_DOORS)
                .flatMap(server -> server.hosts().stream()
                        .map(host -> InetSocketAddress.createUnresolved(
                                host, server.node().addressOf(Role.VOICE).port())))
                .toList();
    }
}
