package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.DenyList;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * The end of the pings between a broker and a member of the registry, for one session. The broker names the token keys on its
 * deny-list, which a restored registry may have lost, and the member answers with how many of them it has. No cell reports, since
 * one could then shut everybody out of the others.
 */
final class RetiredKeyReport {
    /** A key takes about 50 bytes. */
    private static final int KEYS_PER_PING = 16;

    private long acknowledged;
    private long reported;

    /** At the member: whether it refuses every key that the broker had at its last ping. */
    boolean isComplete() {
        return acknowledged >= reported;
    }

    Writer write(Role from, Role to, DenyList own, Writer out) {
        if (from == Role.BROKER && to == Role.REGISTRY) {
            List<Denial> keys = own.tokenKeys();
            int first = Math.clamp(acknowledged, 0, keys.size());
            out.varint(keys.size()).u64(digest(keys)).varint(first);
            out.list(keys.subList(first, Math.min(keys.size(), first + KEYS_PER_PING)), RetiredKeyReport::writeKey);
        } else if (from == Role.REGISTRY && to == Role.BROKER) {
            out.varint(acknowledged);
        }
        return out;
    }

    void read(Role from, Role to, DenyList own, Reader in) {
        if (from == Role.BROKER && to == Role.REGISTRY) {
            reported = in.varint();
            long digest = in.u64();
            long first = in.varint();
            List<Denial> keys = in.list(RetiredKeyReport::readKey);
            keys.forEach(own::add);
            if (digest
                    == digest(own.tokenKeys())) { // as it is at an ordinary start, which need not wait for a long list
                acknowledged = reported;
            } else if (first <= acknowledged) {
                acknowledged = Math.max(acknowledged, first + keys.size());
            }
        } else if (from == Role.REGISTRY && to == Role.BROKER) {
            acknowledged = in.varint();
        }
    }

    /** The same in any order. The names are SHA-256 hashes already. */
    private static long digest(List<Denial> keys) {
        return keys.stream().mapToLong(key -> key.name().hashCode()).sum();
    }

    private static void writeKey(Writer out, Denial key) {
        out.text(key.name()).varint(key.atMs());
    }

    private static Denial readKey(Reader in) {
        return new Denial(Denial.Kind.TOKEN_KEY, in.text(), in.varint(), true);
    }
}
