package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** A cluster's public key, and what has been checked against it. Clients of one process may share it across threads. */
public final class Trust {
    private static final int MAX_REMEMBERED = 4096;

    private final byte[] clusterKey;
    private final Set<ByteBuffer> checked = ConcurrentHashMap.newKeySet();

    public Trust(byte[] clusterPublicKey) {
        this.clusterKey = clusterPublicKey.clone();
    }

    public byte[] clusterKey() {
        return clusterKey.clone();
    }

    public boolean accepts(Certificate certificate) {
        Writer fact = new Writer();
        certificate.write(fact);
        return remember(fact, () -> certificate.isIssuedBy(clusterKey));
    }

    /** Whether a node of this cluster signed the message. For messages that are seen again and again. */
    public boolean accepts(Certificate signer, String purpose, byte[] message, byte[] signature) {
        Writer fact = new Writer()
                .raw(signer.publicKey())
                .text(purpose)
                .bytes(message)
                .raw(signature);
        return accepts(signer)
                && remember(fact, () -> SigningKey.verify(signer.publicKey(), purpose, message, signature));
    }

    private boolean remember(Writer fact, BooleanSupplier check) {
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
