package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** The cluster key's word that a signing key belongs to a node, with these roles, in this cell (empty for none). */
public record Certificate(String node, List<Role> roles, String cell, byte[] publicKey, byte[] signature) {
    private static final String PURPOSE = "certificate";

    public static Certificate issue(
            SigningKey clusterKey, String node, List<Role> roles, String cell, byte[] publicKey) {
        byte[] body = new Certificate(node, roles, cell, publicKey, new byte[0]).body();
        return new Certificate(node, roles, cell, publicKey, clusterKey.sign(PURPOSE, body));
    }

    public boolean isIssuedBy(byte[] clusterPublicKey) {
        return SigningKey.verify(clusterPublicKey, PURPOSE, body(), signature);
    }

    public void write(Writer out) {
        out.raw(body()).raw(signature);
    }

    public static Certificate read(Reader in) {
        return new Certificate(
                in.text(),
                in.list(each -> each.choice(Role.values())),
                in.text(),
                in.raw(SigningKey.KEY_BYTES),
                in.raw(SigningKey.SIGNATURE_BYTES));
    }

    private byte[] body() {
        return new Writer()
                .text(node)
                .list(roles, Writer::choice)
                .text(cell)
                .raw(publicKey)
                .toBytes();
    }
}
