package com.stagecast.relay.server.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFilesTest {
    @TempDir
    Path folder;

    private final Minter backend = new Minter(SigningKey.generate(new Random(1)));
    private ClusterDir dir;

    @BeforeEach
    void create() throws IOException {
        dir = ClusterDir.create(folder, at("192.0.2.1"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void issuesNothingFromAHistoryThatIsMissingOrOlderThanTheNodesKeys(int stepsKept) throws IOException {
        NodeConfig node = dir.read().nodes().getFirst();
        dir.changeKeys(dir.keyHistory()
                .take(KeyHistory.Step.ADD)
                .take(KeyHistory.Step.USE)
                .take(KeyHistory.Step.RETIRE)
                .revoke(node.name()));
        String url = dir.relayUrl();
        Path file = dir.secrets().folder().resolve("cluster.history");
        List<String> steps = Files.readAllLines(file);
        Files.delete(file);
        if (stepsKept > 0) {
            Files.write(file, steps.subList(0, stepsKept));
        }

        assertThatIllegalArgumentException()
                .isThrownBy(() -> dir.issueKeys(false))
                .withMessageContaining("cluster.history");

        assertThat(dir.keys(node.name()).read(node.node()).serial()).isEqualTo(4);
        assertThat(dir.relayUrl()).isEqualTo(url);
        Files.write(file, steps);
        dir.issueKeys(false);
    }

    @Test
    void retiresTheKeysThatWereReplacedAndNeverTheBackends() throws IOException {
        Minter old = dir.tokenKeys().minter(Optional::empty);
        trustTheBackend();
        dir.tokenKeys().rotate();

        assertThat(dir.tokenKeys().retire().others()).hasSize(1);

        assertThat(List.of(dir.tokenKeys().minter(Optional::empty), backend)).allMatch(this::isTrusted);
        assertThat(isTrusted(old)).isFalse();
    }

    @Test
    void mintsForTheAudienceAndIssuerThatItsOwnKeyIsTrustedFor() throws IOException {
        listOwnKeyWith("\"aud\":\"stagecast\",\"iss\":\"shop\",");

        assertThat(isTrusted(dir.tokenKeys().minter(Optional::empty))).isTrue();
    }

    @Test
    void trustsANewKeyForAllThatTheOldOneWasTrustedFor() throws IOException {
        listOwnKeyWith("\"aud\":\"stagecast\",\"iss\":\"shop\",", "\"aud\":\"radio\",");
        dir.tokenKeys().rotate();
        dir.tokenKeys().retire();

        JwksTokens tokens = new JwksTokens(Files.readString(dir.jwksFile()));
        Minter next = dir.secrets().minter();
        Claims ann = new Claims("ann", "", Claims.Access.ADMIN, 0, 1000);
        assertThat(Stream.<Map<String, String>>of(
                                Map.of("aud", "stagecast", "iss", "shop"),
                                Map.of("aud", "radio"),
                                Map.of("aud", "stagecast"),
                                Map.of())
                        .map(others -> tokens.accepts(next.mint(ann, others), 0)))
                .containsExactly(true, true, false, false);
    }

    @Test
    void stillMintsWhileTheKeySetIsBrokenAndNodesKeepTheirs() throws IOException {
        String inForce = Files.readString(dir.jwksFile());
        Files.writeString(dir.jwksFile(), "{\"keys\": [");
        Minter minter = dir.tokenKeys().minter(Optional::empty);
        Files.writeString(dir.jwksFile(), inForce);

        assertThat(isTrusted(minter)).isTrue();
    }

    @Test
    void mintsForNoListingOfItsKeyThatNodesRefuse() throws IOException {
        assertThat(isTrustedAfterListingOwnKeyWith("\"aud\":[\"app\",\"web\"],"))
                .isTrue();
    }

    @Test
    void keepsItsAudienceWhileAnotherListingIsRefused() throws IOException {
        listOwnKeyWith("\"aud\":\"app\",");

        assertThat(isTrustedAfterListingOwnKeyWith("\"aud\":[\"web\"],", "\"aud\":\"app\","))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"keys\": [", "{\"keys\": []}"})
    void keepsTheAudienceAndIssuerOfTheLastGoodSetThatACommandSaw(String broken) throws IOException {
        listOwnKeyWith("\"aud\":\"app\",\"iss\":\"shop\",");
        String inForce = Files.readString(dir.jwksFile());
        assertThat(isTrusted(dir.tokenKeys().minter(Optional::empty))).isTrue();

        Files.writeString(dir.jwksFile(), broken);
        Minter minter = dir.tokenKeys().minter(Optional::empty);

        Files.writeString(dir.jwksFile(), inForce);
        assertThat(isTrusted(minter)).isTrue();
    }

    @Test
    void keepsItsAudienceWhileItsOnlyListingIsRefused() throws IOException {
        listOwnKeyWith("\"aud\":\"app\",");

        assertThat(isTrustedAfterListingOwnKeyWith("\"aud\":[\"app\",\"web\"],"))
                .as("a command's token is trusted")
                .isTrue();
    }

    /** By nodes that refuse the new set, and keep the one before. */
    private boolean isTrustedAfterListingOwnKeyWith(String... members) throws IOException {
        String inForce = Files.readString(dir.jwksFile());
        listOwnKeyWith(members);
        assertThatIllegalArgumentException().isThrownBy(dir.tokenKeys()::check);
        Minter minter = dir.tokenKeys().minter(Optional::empty);
        Files.writeString(dir.jwksFile(), inForce);
        return isTrusted(minter);
    }

    /** A folder in the certificate's place stops the renewal once it has written the key. */
    @Test
    void finishesARenewalThatWasCutShortBetweenTheKeyAndItsCertificate() throws IOException {
        NodeKeys keys = dir.keys(dir.read().names().getFirst());
        Path old = Files.move(keys.certificateFile(), folder.resolve("old.pem"));
        Files.createDirectory(keys.certificateFile());
        assertThatThrownBy(() -> dir.issueKeys(true)).isInstanceOf(IOException.class);
        Files.move(old, keys.certificateFile(), StandardCopyOption.REPLACE_EXISTING);

        dir.issueKeys(false);

        assertThat(keys.tls()).isNotNull();
    }

    @Test
    void refusesToGuessWhichKeyIsOld() throws IOException {
        trustTheBackend();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> dir.tokenKeys().retire())
                .withMessageContaining("none was retired");
        assertThat(List.of(dir.tokenKeys().minter(Optional::empty), backend)).allMatch(this::isTrusted);
    }

    @Test
    void refusesANinthKeyAndChangesNothing() throws IOException {
        for (int i = 0; i < 7; i++) {
            dir.tokenKeys().rotate();
        }
        String eighth = dir.tokenKeys().minter(Optional::empty).jwks();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> dir.tokenKeys().rotate())
                .withMessageContaining("retire-tokens");
        assertThat(dir.tokenKeys().minter(Optional::empty).jwks()).isEqualTo(eighth);
        assertThat(isTrusted(dir.tokenKeys().minter(Optional::empty))).isTrue();
        assertThat(dir.tokenKeys().retire().retired()).hasSize(7);
    }

    @Test
    void renewsItsOwnCertificateWhenTheAddressChangesAndLeavesAnothersAlone() throws Exception {
        Path certificate = dir.keys("one").certificateFile();
        String first = Files.readString(certificate);
        dir.issueKeys(false);
        assertThat(certificate).hasContent(first);

        ClusterDir.create(folder, at("192.0.2.2"));
        try (InputStream in = Files.newInputStream(certificate)) {
            var renewed =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
            assertThat(renewed.getSubjectAlternativeNames()).containsExactly(List.of(7, "192.0.2.2"));
        }

        String foreign = new Authority(Authority.generate())
                .issue("one", List.of(InetAddress.ofLiteral("192.0.2.9")), List.of())
                .certificate();
        Files.writeString(certificate, foreign);
        dir.issueKeys(false);
        assertThat(certificate).hasContent(foreign);
    }

    @Test
    void namesItsAuthorityAsThatNamesItself() throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        KeyPair pair = generator.generateKeyPair();
        X500Name name = new X500Name("CN=Our own");
        byte[] identifier = {1, 2, 3};
        X509CertificateHolder own = new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.now()),
                        name,
                        pair.getPublic())
                .addExtension(Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(identifier))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()));
        Authority authority = new Authority(new Authority.Pem(
                pem("CERTIFICATE", own.getEncoded()),
                pem("PRIVATE KEY", pair.getPrivate().getEncoded())));

        String issued = authority
                .issue("one", List.of(InetAddress.getLoopbackAddress()), List.of())
                .certificate();

        var read = (X509CertificateHolder) new PEMParser(new StringReader(issued)).readObject();
        assertThat(AuthorityKeyIdentifier.fromExtensions(read.getExtensions()))
                .isEqualTo(new AuthorityKeyIdentifier(identifier));
    }

    @Test
    void anAuthorityWithAnothersKeyReplacesNoCertificate() throws IOException {
        String before = Files.readString(dir.keys("one").certificateFile());
        Files.writeString(
                dir.secrets().folder().resolve("authority.pem"),
                Authority.generate().certificate());

        assertThatIOException().isThrownBy(() -> dir.issueKeys(true)).withMessageContaining("not the key of");
        assertThat(dir.keys("one").certificateFile()).hasContent(before);
    }

    @Test
    void foundsNoNewClusterOverAHostsFiles() throws IOException {
        String identity = Files.readString(dir.keys("one").identityFile());
        Files.delete(dir.relayUrlFile());
        Files.move(dir.secrets().folder(), folder.resolve("elsewhere"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> dir.issueKeys(false))
                .withMessageContaining("already has keys");
        assertThat(dir.keys("one").identityFile()).hasContent(identity);
    }

    @Test
    @KnownIssue("a member's files that hold the cluster key")
    void aMemberThatEnrolsServersIsNotGivenTheClusterKey() throws IOException {
        String key =
                Base64.getEncoder().encodeToString(dir.secrets().clusterKey().secret());

        dir.secrets().allowJoins(List.of(dir.keys("one")));

        try (Stream<Path> files = Files.walk(dir.keys("one").folder())) {
            assertThat(files.filter(Files::isRegularFile))
                    .as("a member's files that hold the cluster key")
                    .noneSatisfy(file -> assertThat(file).content().contains(key));
        }
    }

    @Test
    void aClientWithTheNewestUrlRefusesARevokedNode() throws IOException {
        Certificate stolen = dir.keys("one")
                .read(dir.read().node("one").node())
                .used()
                .identity()
                .certificate();

        dir.changeKeys(dir.keyHistory().revoke("one"));

        assertThat(RelayUrl.parse(dir.relayUrl()).trust().accepts(stolen))
                .as("a client's trust in a revoked identity")
                .isFalse();
        Certificate renewed =
                dir.keys("one").issued().orElseThrow().used().identity().certificate();
        assertThat(RelayUrl.parse(dir.relayUrl()).trust().accepts(renewed)).isTrue();
    }

    @Test
    @RealTime
    void syncsTheFoldersThatNameAKey() throws IOException {
        Path events = folder.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            SafeFiles.writeSecret(folder.resolve("new/secret"), "text");
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .extracting(event -> event.getString("path"))
                .contains(folder.toString(), folder.resolve("new").toString());
    }

    private static String pem(String kind, byte[] bytes) {
        return "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
                .formatted(kind, Base64.getMimeEncoder().encodeToString(bytes));
    }

    private void trustTheBackend() throws IOException {
        String own = Files.readString(dir.jwksFile()).replace("{\"keys\":[", "");
        Files.writeString(dir.jwksFile(), backend.jwks().replace("]}", ",") + own);
    }

    private void listOwnKeyWith(String... members) throws IOException {
        String own = dir.tokenKeys()
                .minter(Optional::empty)
                .jwks()
                .replace("{\"keys\":[{", "")
                .replace("]}", "");
        List<String> keys = Stream.of(members).map(each -> "{" + each + own).toList();
        Files.writeString(dir.jwksFile(), "{\"keys\":" + keys + "}");
    }

    private boolean isTrusted(Minter minter) {
        try {
            return new JwksTokens(Files.readString(dir.jwksFile()))
                    .accepts(minter.mint(new Claims("ann", "", Claims.Access.ADMIN, 0, 1000)), 0);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static ClusterFile at(String ip) {
        InetAddress host = InetAddress.ofLiteral(ip);
        return new ClusterFile(new Layout(7400, 10)
                        .add(
                                "one",
                                host,
                                "west",
                                Lane.A,
                                false,
                                List.of(Role.VOICE, Role.BRIDGE, Role.BROKER, Role.REGISTRY, Role.DIRECTORY))
                        .add("two", host, "west", Lane.B, false, List.of(Role.BRIDGE, Role.BROKER))
                        .nodes()
                        .stream()
                        .map(NodeConfig::of)
                        .toList());
    }
}
