package com.stagecast.relay.server.join;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.fleet.Joiners;
import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.host.http.TlsFiles;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.Authority;
import com.stagecast.relay.server.keys.KeySource;
import com.stagecast.relay.server.keys.NodeKeys;
import com.stagecast.relay.server.keys.SafeFiles;
import com.stagecast.relay.server.local.ScratchFolder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A joined server's place in its cluster, which a thread of its own renews. The identity is kept in memory alone, so it goes with
 * the process. The public files are kept in a temporary folder, where the node follows them as any node does.
 */
public final class Membership implements KeySource, AutoCloseable {
    /** How soon a joined server has new keys and files, once the registry has them. */
    private static final Duration RENEW_EVERY = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final Duration JOIN_WITHIN = Duration.ofSeconds(30);
    private static final Duration GOODBYE_WITHIN = Duration.ofSeconds(2);
    private static final Duration HEAR_ALL_WITHIN = Duration.ofSeconds(2);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    private final Levels levels;
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final CompletableFuture<Void> leaveIsKnown = new CompletableFuture<>();
    private final ScratchFolder folder;
    private final EnrolmentClient client;
    private final byte[] secret;
    private final NodeConfig asked;
    private final JoinSettings.Tls tls;
    private final LatestFile clusterToml = new LatestFile();
    private final LatestFile jwks = new LatestFile();
    private final LatestFile authority = new LatestFile();
    private final Thread renewer =
            Thread.ofPlatform().name("membership").daemon().unstarted(this::keepRenewing);
    private volatile Supplier<Joiners.Phase> phase = () -> Joiners.Phase.STARTING;
    private volatile BooleanSupplier isInCell = () -> false;
    private volatile Joiners.Phase known = Joiners.Phase.STARTING;
    private volatile Enrolment.Grant grant;
    private volatile List<Node> listedMembers = List.of();
    private List<NodeConfig> filedMembers = List.of();
    private URI lastToAnswer;

    private Membership(JoinSettings settings, ScratchFolder folder, Levels levels)
            throws IOException, InterruptedException {
        this.levels = levels;
        this.folder = folder;
        secret = Keys.random(new SecureRandom(), Enroller.SECRET_BYTES);
        asked = settings.configure(Joined.nameOf(secret));
        tls = settings.tls() == null ? selfSigned(folder.path()) : settings.tls();
        client = new EnrolmentClient(settings.registry(), settings.tokenFile());
        EnrolmentClient.Granted first = firstGrant();
        grant = first.grant();
        lastToAnswer = first.member();
        take(first);
        // That member may have old files, with which this server would turn its first listeners away.
        for (EnrolmentClient.Granted other : client.sendToAll(enrolment(Joiners.Phase.STARTING), HEAR_ALL_WITHIN)) {
            take(other);
        }
    }

    /** Throws {@link IllegalArgumentException} for settings or a token that will not do, and then the cluster is unchanged. */
    public static Membership join(JoinSettings settings) throws IOException, InterruptedException {
        return join(settings, Levels.OWN);
    }

    /** The same as a build of other levels. */
    public static Membership join(JoinSettings settings, Levels levels) throws IOException, InterruptedException {
        ScratchFolder folder = ScratchFolder.create("stagecast-joined");
        try {
            return new Membership(settings, folder, levels);
        } catch (IOException | InterruptedException | RuntimeException e) {
            folder.close();
            throw e;
        }
    }

    public ClusterDir dir() {
        return new ClusterDir(folder.path());
    }

    public NodeConfig config() {
        return asked.with(asked.node().withPlace(grant.region(), grant.machine()));
    }

    /**
     * From now on it renews, and tells the registry of each new phase at once.
     *
     * @param hasLinks whether any node of its cell still talks to it
     * @param trust the running node's
     */
    public void follow(Supplier<Joiners.Phase> current, BooleanSupplier hasLinks, Trust trust) {
        client.knowMembersBy(trust);
        phase = current;
        isInCell = hasLinks;
        renewer.start();
    }

    /** The members that the catalog names. A registry that was restored on other hosts can be found in no other way. */
    public void alsoAsk(List<Node> members) {
        listedMembers = members;
    }

    /** The last phase that the registry has acknowledged. */
    public Joiners.Phase knownPhase() {
        return known;
    }

    /** Completes if the cluster will not have this server any more. A registry that does not answer is no such case. */
    public CompletableFuture<Throwable> failure() {
        return failure;
    }

    @Override
    public KeySet read(Node node) {
        return NodeKeys.decode(grant.identity());
    }

    @Override
    public TlsFiles tls() throws IOException {
        return new TlsFiles(tls.certificate(), tls.key());
    }

    @Override
    public List<String> contents() throws IOException {
        return List.of(
                grant.identity(),
                Files.readString(tls.certificate(), ISO_8859_1),
                Files.readString(tls.key(), ISO_8859_1));
    }

    @Override
    public String origin() {
        return "the identity from the registry";
    }

    /** A server that is leaving first gives the registry a moment to hear of it, so that it is forgotten at once. */
    @Override
    public void close() throws IOException {
        try (ScratchFolder _ = folder;
                Authorities _ = client.authorities()) {
            if (phase.get() == Joiners.Phase.LEAVING) {
                long startNs = System.nanoTime();
                CompletableFuture.anyOf(leaveIsKnown, failure)
                        .completeOnTimeout(null, GOODBYE_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
                client.sendToAll(enrolment(Joiners.Phase.GONE), GOODBYE_WITHIN.minusNanos(System.nanoTime() - startNs));
            }
            renewer.interrupt();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private EnrolmentClient.Granted firstGrant() throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        for (boolean isFirst = true; ; isFirst = false) {
            try {
                return client.send(enrolment(Joiners.Phase.STARTING), List.of());
            } catch (SSLHandshakeException e) {
                throw new IllegalArgumentException(
                        "the join token is of another cluster, or from before its certificate authority was replaced: "
                                + e.getMessage(),
                        e);
            } catch (RefusedException e) {
                throw new IllegalArgumentException(e.getMessage(), e);
            } catch (IOException e) {
                if (System.nanoTime() - startNs > JOIN_WITHIN.toNanos()) {
                    throw new IOException("could not join in " + JOIN_WITHIN.toSeconds() + " s: " + e.getMessage(), e);
                } else if (isFirst) {
                    LOG.warn("cannot join yet, and will try for {} s: {}", JOIN_WITHIN.toSeconds(), e.getMessage());
                }
                Thread.sleep(RETRY_AFTER);
            }
        }
    }

    private void keepRenewing() {
        try {
            boolean wasAnswered = true;
            while (true) {
                long restedNs = System.nanoTime();
                do {
                    Thread.sleep(wasAnswered ? LOOK_EVERY : RETRY_AFTER);
                } while (wasAnswered && phase.get() == known && System.nanoTime() - restedNs < RENEW_EVERY.toNanos());
                try {
                    renew(phase.get());
                    wasAnswered = true;
                } catch (IOException | RefusedException e) {
                    // A member that has been replaced, or runs another build, must not stop a server that is at work.
                    if (e instanceof RefusedException refusal && !isInCell.getAsBoolean()) {
                        throw refusal;
                    } else if (wasAnswered) {
                        LOG.warn("cannot renew its identity, and goes on with the one that it has: {}", e.getMessage());
                    }
                    wasAnswered = false;
                }
            }
        } catch (InterruptedException _) {
            // It has been closed.
        } catch (RefusedException e) {
            failure.complete(new IOException("the cluster no longer lists it, and " + e.getMessage(), e));
        } catch (RuntimeException e) {
            failure.complete(e);
        }
    }

    private void renew(Joiners.Phase now) throws IOException, InterruptedException {
        findMembers();
        // News goes to a member that is known to answer.
        EnrolmentClient.Granted next = client.send(enrolment(now), now == known ? List.of() : List.of(lastToAnswer));
        lastToAnswer = next.member();
        known = next.grant().starting() && now == Joiners.Phase.SERVING ? Joiners.Phase.STARTING : now;
        if (now == Joiners.Phase.LEAVING) {
            leaveIsKnown.complete(null);
        }
        take(next);
    }

    private void take(EnrolmentClient.Granted answer) throws IOException {
        Enrolment.Grant next = answer.grant();
        KeySet had = read(asked.node());
        KeySet given = NodeKeys.decode(next.identity());
        if (given.serial() < had.serial()) {
            return; // This member has not been sent its new files yet.
        } else if (!given.isRelatedTo(had)) {
            throw new IllegalStateException("the cluster key was replaced while it was away. Start it again");
        }
        if (clusterToml.offer(answer.member(), next.clusterToml())) {
            SafeFiles.writePublic(dir().clusterFile(), clusterToml.text());
            try {
                filedMembers = dir().read().nodes(Role.REGISTRY);
            } catch (IllegalArgumentException _) {
                // The node reads that file too, and says what is wrong with it.
            }
            findMembers();
        }
        if (jwks.offer(answer.member(), next.jwks())) {
            SafeFiles.writePublic(dir().jwksFile(), jwks.text());
        }
        authority.offer(answer.member(), next.authority());
        client.authorities().follow(authority.text(), answer.session());
        grant = next;
    }

    /** The file has the DNS names that a member's certificate may need, and the catalog only addresses. */
    private void findMembers() {
        Map<Address, String> urls = new LinkedHashMap<>();
        filedMembers.forEach(member -> urls.put(member.node().address(), member.apiUrlForPeers()));
        listedMembers.forEach(member ->
                urls.putIfAbsent(member.address(), NodeConfig.of(member).apiUrlForPeers()));
        List<URI> members = urls.values().stream().map(URI::create).toList();
        client.setMembers(members);
        List.of(clusterToml, jwks, authority).forEach(file -> file.keepOnly(members));
    }

    private Enrolment enrolment(Joiners.Phase now) {
        Node node = asked.node();
        return new Enrolment(
                Base64.getEncoder().encodeToString(secret),
                now,
                node.cell(),
                node.address(),
                node.otherAddresses(),
                node.machine(),
                node.seats(),
                node.edgeUrl(),
                node.privateAddress(),
                levels);
    }

    /** The cluster's authority signs nothing for a joined server, since a token's bearer could then name the registry's address. */
    private static JoinSettings.Tls selfSigned(Path folder) throws IOException {
        JoinSettings.Tls files = new JoinSettings.Tls(folder.resolve("tls.pem"), folder.resolve("tls.key"));
        Authority.Pem pem = Authority.generate();
        SafeFiles.writePublic(files.certificate(), pem.certificate());
        SafeFiles.writeSecret(files.key(), pem.key());
        return files;
    }
}
