package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A cluster's public key, and what has been checked against it. Clients of one process may share it across threads. */
public final class Trust {
    private static final int MAX_REMEMBERED = 4096;

    private final Predicate<String> isRemoved;
    private volatile Terms terms;

    private record Terms(List<byte[]> clusterKeys, List<byte[]> revokedKeys, Set<ByteBuffer> checked) {
        Terms(List<byte[]> clusterKeys, List<byte[]> revokedKeys) {
            this(clusterKeys, revokedKeys, Collections.newSetFromMap(new ConcurrentHashMap<>()));
        }

        boolean allow(Certificate certificate) {
            return revokedKeys.stream()
                            .noneMatch(key -> Arrays.equals(key, Arrays.copyOf(certificate.publicKey(), key.length)))
                    && clusterKeys.stream().anyMatch(certificate::isIssuedBy);
        }
    }

    public Trust(byte[] clusterPublicKey) {
        this(clusterPublicKey, node -> false);
    }

    /** For a node, which also refuses those that have been removed from its cluster, by name. */
    public Trust(byte[] clusterPublicKey, Predicate<String> isRemoved) {
        this.isRemoved = isRemoved;
        terms = new Terms(List.of(clusterPublicKey.clone()), List.of());
    }

    /** From now on, accepts the nodes of any of these cluster keys, but for those whose own keys begin as a revoked one. */
    public void replace(List<byte[]> clusterKeys, List<byte[]> revokedKeys) {
        terms = new Terms(List.copyOf(clusterKeys), List.copyOf(revokedKeys));
    }

    public byte[] clusterKey() {
        return terms.clusterKeys().get(0).clone();
    }

    public boolean accepts(Certificate certificate) {
        Writer fact = new Writer();
        certificate.write(fact);
        Terms now = terms;
        return !isRemoved.test(certificate.node()) && remember(now.checked(), fact, () -> now.allow(certificate));
    }

    /** Whether a node of this cluster signed the message. For messages that are seen again and again. */
    public boolean accepts(Certificate signer, String purpose, byte[] message, byte[] signature) {
        Writer fact = new Writer()
                .raw(signer.publicKey())
                .text(purpose)
                .bytes(message)
                .raw(signature);
        return accepts(signer)
                && remember(
                        terms.checked(),
                        fact,
                        () -> SigningKey.verify(signer.publicKey(), purpose, message, signature));
    }

    private static boolean remember(Set<ByteBuffer> checked, Writer fact, BooleanSupplier check) {
        ByteBuffer key = ByteBuffer.wrap(fact.toBytes());
        if (checked.contains(key)) {
            return true;
        }
        if (!check.getAsBoolean()) {
            return false;
        }
        if (checked.size() >= MAX_REMEMBERED) {
            checked.clear();
        }
        checked.add(key);
        return true;
    }
}
