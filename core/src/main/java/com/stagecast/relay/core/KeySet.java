package com.stagecast.relay.core;

import com.stagecast.relay.protocol.secure.Identity;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that a node holds of its cluster's keys at one time.
 *
 * @param serial how many times the operator has changed them
 * @param trusted what the node has under each cluster key that counts. It signs and seals with the first
 * @param retired its identity under a key that no node trusts any more, but that clients' URLs may still name
 * @param revoked the public keys of nodes that count no more
 */
public record KeySet(int serial, List<Provision> trusted, List<Identity> retired, List<byte[]> revoked) {
    public static KeySet of(Provision only) {
        return new KeySet(0, List.of(only), List.of(), List.of());
    }

    public Provision used() {
        return trusted.getFirst();
    }

    /** Whether it is the cluster's key, or was until the last change of keys. */
    public boolean isOwn(byte[] clusterKey) {
        return shown().stream().anyMatch(identity -> identity.certificate().isIssuedBy(clusterKey));
    }

    /** Whether it has an identity under a cluster key that the other set trusts. */
    public boolean isRelatedTo(KeySet other) {
        return other.trusted.stream().map(Provision::clusterKey).anyMatch(this::isOwn);
    }

    /** The identities that the node offers to whoever dials it. */
    public List<Identity> shown() {
        return Stream.concat(trusted.stream().map(Provision::identity), retired.stream())
                .toList();
    }
}
