package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.DenyList;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * The end of the pings between a broker and a member of the registry, for one session. The broker names the entries of its
 * deny-list, which a restored registry may have lost, and the member answers with how many of them it has. No cell reports, since
 * one could then shut everybody out of the others.
 */
final class DenyListReport {
    /** An entry takes up to 75 bytes. */
    private static final int DENIALS_PER_PING = 12;

    private long acknowledged;
    private long reported;

    /** At the member: whether it has every entry that the broker had at its last ping. */
    boolean isComplete() {
        return acknowledged >= reported;
    }

    Writer write(Role from, Role to, DenyList own, Writer out) {
        if (from == Role.BROKER && to == Role.REGISTRY) {
            DenyList.History history = own.history();
            List<Denial> all = history.denials();
            int first = Math.clamp(acknowledged, 0, all.size());
            out.varint(all.size()).u64(history.digest()).varint(first);
            out.list(all.subList(first, Math.min(all.size(), first + DENIALS_PER_PING)), Denial::write);
        } else if (from == Role.REGISTRY && to == Role.BROKER) {
            out.varint(acknowledged);
        }
        return out;
    }

    void read(Role from, Role to, DenyList own, List<Node> clusterFile, Reader in) {
        if (from == Role.BROKER && to == Role.REGISTRY) {
            reported = in.varint();
            long digest = in.u64();
            long first = in.varint();
            List<Denial> denials = in.list(Denial::read);
            denials.stream().filter(each -> !shutsOutAMember(each, clusterFile)).forEach(own::add);
            // The lists are equal at an ordinary start, which need not wait for a long one.
            if (digest == own.history().digest()) {
                acknowledged = reported;
            } else if (first <= acknowledged) {
                acknowledged = Math.max(acknowledged, first + denials.size());
            }
        } else if (from == Role.REGISTRY && to == Role.BROKER) {
            acknowledged = in.varint();
        }
    }

    /** The operator named the members at the restore, which is later than any removal that it lost. */
    private static boolean shutsOutAMember(Denial denial, List<Node> clusterFile) {
        return denial.kind() == Denial.Kind.NODE
                && denial.inForce()
                && clusterFile.stream()
                        .anyMatch(node -> node.has(Role.REGISTRY) && node.name().equals(denial.name()));
    }
}
