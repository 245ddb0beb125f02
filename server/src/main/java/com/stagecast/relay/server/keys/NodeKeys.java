package com.stagecast.relay.server.keys;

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
import java.util.Set;

/** The folder with all the secrets that one node is given. */
public record NodeKeys(Path folder) {
    public Path identityFile() {
        return folder.resolve("identity.key");
    }

    public Path certificateFile() {
        return folder.resolve("tls.pem");
    }

    public Path tlsKeyFile() {
        return folder.resolve("tls.key");
    }

    public TlsFiles tls() throws IOException {
        return new TlsFiles(certificateFile(), tlsKeyFile());
    }

    /** Refuses keys that were issued before the node's name, roles or cell changed, since its peers would. */
    public Provision read(Node node) throws IOException {
        Provision provision = read();
        Certificate certificate = provision.identity().certificate();
        if (!certificate.node().equals(node.name())
                || !certificate.cell().equals(node.cell())
                || !Set.copyOf(certificate.roles()).equals(Set.copyOf(node.roles()))) {
            throw new IllegalArgumentException(identityFile()
                    + " was issued for another name, cell or set of roles; 'stagecast keys issue' renews it");
        }
        return provision;
    }

    void write(Provision provision) throws IOException {
        Identity identity = provision.identity();
        Writer out = new Writer().raw(identity.key().secret());
        identity.certificate().write(out);
        out.raw(identity.trust().clusterKey()).bytes(provision.cellKey()).bytes(provision.coreKey());
        SafeFiles.writeSecret(identityFile(), Base64.getEncoder().encodeToString(out.toBytes()) + "\n");
    }

    void write(Authority.Pem tls) throws IOException {
        SafeFiles.writeSecret(tlsKeyFile(), tls.key());
        SafeFiles.writePublic(certificateFile(), tls.certificate());
    }

    private Provision read() throws IOException {
        try {
            Reader in = new Reader(
                    Base64.getDecoder().decode(Files.readString(identityFile()).strip()));
            Identity identity = new Identity(
                    new SigningKey(in.raw(SigningKey.KEY_BYTES)),
                    Certificate.read(in),
                    new Trust(in.raw(SigningKey.KEY_BYTES)));
            return new Provision(identity, in.bytes(), in.bytes());
        } catch (MalformedException | IllegalArgumentException e) {
            throw new IllegalArgumentException(identityFile() + " is damaged; 'stagecast keys issue' renews it", e);
        }
    }
}
