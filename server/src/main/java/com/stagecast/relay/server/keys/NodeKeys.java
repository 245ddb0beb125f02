package com.stagecast.relay.server.keys;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.host.http.TlsFiles;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The folder with all the secrets that one node is given. */
public record NodeKeys(Path folder) implements KeySource {
    public Path identityFile() {
        return folder.resolve("identity.key");
    }

    public Path certificateFile() {
        return folder.resolve("tls.pem");
    }

    public Path tlsKeyFile() {
        return folder.resolve("tls.key");
    }

    /** Present while the TLS key and its certificate are being replaced, and may not belong together. */
    Path renewingFile() {
        return folder.resolve("renewing");
    }

    /** The keys that were last issued here, unless there are none or they are damaged. */
    Optional<KeySet> issued() throws IOException {
        try {
            return Files.exists(identityFile()) ? Optional.of(read()) : Optional.empty();
        } catch (IllegalArgumentException damaged) {
            return Optional.empty();
        }
    }

    /** The root secrets with which a member of the registry enrols servers. It has them only once a join token has been minted. */
    public Secrets enrolment() {
        return new Secrets(folder.resolve("enrolment"));
    }

    @Override
    public List<String> contents() throws IOException {
        return List.of(
                Files.readString(identityFile()),
                Files.readString(certificateFile(), ISO_8859_1),
                Files.readString(tlsKeyFile(), ISO_8859_1));
    }

    @Override
    public String origin() {
        return identityFile().toString();
    }

    @Override
    public TlsFiles tls() throws IOException {
        return new TlsFiles(certificateFile(), tlsKeyFile());
    }

    /** Refuses keys that were issued before the node's name, roles or cell changed, since its peers would. */
    @Override
    public KeySet read(Node node) throws IOException {
        KeySet keys = read();
        Certificate certificate = keys.used().identity().certificate();
        if (!certificate.node().equals(node.name())
                || !certificate.cell().equals(node.cell())
                || !Set.copyOf(certificate.roles()).equals(Set.copyOf(node.roles()))) {
            throw new IllegalArgumentException(identityFile()
                    + " was issued for another name, cell or set of roles; 'stagecast keys issue' renews it");
        }
        return keys;
    }

    void write(KeySet keys) throws IOException {
        SafeFiles.writeSecret(identityFile(), encode(keys) + "\n");
    }

    /** The provision in use comes first, which is all that builds from before key changes read. */
    public static String encode(KeySet keys) {
        Writer out = new Writer();
        write(out, keys.used());
        if (keys.serial() > 0) {
            out.varint(keys.serial())
                    .list(keys.trusted().subList(1, keys.trusted().size()), NodeKeys::write);
            out.list(keys.retired(), NodeKeys::write).list(keys.revoked(), Writer::bytes);
        }
        return Base64.getEncoder().encodeToString(out.toBytes());
    }

    void write(Authority.Pem tls) throws IOException {
        SafeFiles.writePublic(renewingFile(), "");
        SafeFiles.writeSecret(tlsKeyFile(), tls.key());
        SafeFiles.writePublic(certificateFile(), tls.certificate());
        Files.delete(renewingFile());
    }

    private KeySet read() throws IOException {
        try {
            return decode(Files.readString(identityFile()).strip());
        } catch (MalformedException | IllegalArgumentException e) {
            throw new IllegalArgumentException(identityFile() + " is damaged; 'stagecast keys issue' renews it", e);
        }
    }

    public static KeySet decode(String text) {
        Reader in = new Reader(Base64.getDecoder().decode(text));
        Provision used = readProvision(in);
        if (in.remaining() == 0) {
            return KeySet.of(used);
        }
        return new KeySet(
                in.count(),
                Stream.concat(Stream.of(used), in.list(NodeKeys::readProvision).stream())
                        .toList(),
                in.list(NodeKeys::readIdentity),
                in.list(Reader::bytes));
    }

    private static void write(Writer out, Provision provision) {
        write(out, provision.identity());
        out.bytes(provision.cellKey()).bytes(provision.coreKey());
    }

    private static void write(Writer out, Identity identity) {
        identity.certificate().write(out.raw(identity.key().secret()));
        out.raw(identity.trust().clusterKey());
    }

    private static Provision readProvision(Reader in) {
        return new Provision(readIdentity(in), in.bytes(), in.bytes());
    }

    private static Identity readIdentity(Reader in) {
        return new Identity(
                new SigningKey(in.raw(SigningKey.KEY_BYTES)),
                Certificate.read(in),
                new Trust(in.raw(SigningKey.KEY_BYTES)));
    }
}
