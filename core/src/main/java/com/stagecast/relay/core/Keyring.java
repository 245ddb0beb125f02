package com.stagecast.relay.core;

import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.Trust;
import java.util.List;

/** A node's current {@link KeySet}, which may be replaced while its roles run. Safe on any thread. */
public final class Keyring {
    private final DenyList denyList = new DenyList();
    private final Trust trust;
    private volatile KeySet keys;

    public Keyring(Provision only) {
        this(KeySet.of(only));
    }

    public Keyring(KeySet first) {
        trust = new Trust(first.used().clusterKey(), denyList::deniesNode);
        keys = first;
        replace(first);
    }

    public DenyList denyList() {
        return denyList;
    }

    public KeySet current() {
        return keys;
    }

    /** The identity in use. Its trust follows later changes, so that may be kept, unlike the rest. */
    public Identity identity() {
        Identity used = keys.used().identity();
        return new Identity(used.key(), used.certificate(), trust);
    }

    public void replace(KeySet next) {
        trust.replace(next.trusted().stream().map(Provision::clusterKey).toList(), next.revoked());
        keys = next;
    }

    /** Every key that a broker or a member of the registry may have sealed something with, the one in use first. */
    public List<byte[]> coreKeys() {
        return keys.trusted().stream().map(Provision::coreKey).toList();
    }

    /** The same for the voice servers of this node's cell. */
    public List<byte[]> cellKeys() {
        return keys.trusted().stream().map(Provision::cellKey).toList();
    }
}
