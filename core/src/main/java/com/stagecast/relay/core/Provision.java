package com.stagecast.relay.core;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;

/** What one node is given of the cluster's secrets. All of it derives from the cluster key, which only a registry that enrols servers needs. */
public record Provision(Identity identity, byte[] cellKey, byte[] coreKey) {
    public static Provision of(SigningKey clusterKey, Node node) {
        return of(clusterKey, node, 0);
    }

    /** For a node that has had this many keys revoked. */
    public static Provision of(SigningKey clusterKey, Node node, int revocations) {
        SigningKey key = nodeKey(clusterKey, node.name(), revocations);
        Certificate certificate =
                Certificate.issue(clusterKey, node.name(), node.roles(), node.cell(), key.publicKey());
        boolean core = node.has(Role.BROKER) || node.has(Role.REGISTRY);
        return new Provision(
                new Identity(key, certificate, new Trust(clusterKey.publicKey())),
                node.has(Role.VOICE) ? derive(clusterKey, "cell key", node.cell()) : new byte[0],
                core ? derive(clusterKey, "core key", "") : new byte[0]);
    }

    public static SigningKey nodeKey(SigningKey clusterKey, String node, int revocations) {
        return new SigningKey(derive(clusterKey, "node key", revocations == 0 ? node : node + "#" + revocations));
    }

    /** The public half of the cluster key that this derives from. */
    public byte[] clusterKey() {
        return identity.trust().clusterKey();
    }

    private static byte[] derive(SigningKey clusterKey, String purpose, String name) {
        return Keys.derive(clusterKey.secret(), purpose, new Writer().text(name).toBytes());
    }
}
