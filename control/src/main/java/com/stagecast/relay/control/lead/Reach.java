package com.stagecast.relay.control.lead;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Answers;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Map;
import java.util.TreeMap;

/**
 * How well a member reaches the peers of one {@link Duty}. A peer that it has no link to is not in the map.
 *
 * @param contacts by peer
 */
record Reach(Map<String, Contact> contacts) {
    /**
     * A member is better placed only if another's silence is this many times its own longest. So a peer that dies, starts
     * or loses packets makes nobody look better, while a member that is merely busy soon beats one that is cut off.
     */
    private static final int CLEARLY = 4;

    private static final Contact NONE = new Contact(Long.MAX_VALUE, Long.MAX_VALUE);

    record Contact(long silentNs, long longestSilenceNs) {
        Contact best(Contact other) {
            return new Contact(Math.min(silentNs, other.silentNs), Math.min(longestSilenceNs, other.longestSilenceNs));
        }
    }

    static Reach of(Node self, Mesh mesh, Duty duty) {
        Map<String, Contact> contacts = new TreeMap<>();
        if (duty.role() == Role.REGISTRY && self.has(Role.REGISTRY)) { // A member has no link to itself.
            contacts.put(self.name(), new Contact(0, 0));
        }
        for (Link link : mesh.links(duty.role())) {
            Contact contact =
                    new Contact(link.answers().silentNs(), link.answers().longestSilenceNs());
            contacts.merge(duty.peer(link.node(), link.cell()), contact, Contact::best);
        }
        return new Reach(contacts);
    }

    boolean has(String peer) {
        return Answers.isRecent(contact(peer).silentNs());
    }

    boolean outdoes(Reach other, String peer) {
        long longestNs = contact(peer).longestSilenceNs();
        return has(peer)
                && !other.has(peer)
                && longestNs < Math.min(Answers.MEMORY_NS, other.contact(peer).silentNs() / CLEARLY);
    }

    private Contact contact(String peer) {
        return contacts.getOrDefault(peer, NONE);
    }

    void write(Writer out) {
        out.list(
                contacts.entrySet(),
                (to, each) -> to.text(each.getKey())
                        .u64(each.getValue().silentNs())
                        .u64(each.getValue().longestSilenceNs()));
    }

    static Reach read(Reader in) {
        Map<String, Contact> contacts = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            contacts.put(in.text(), new Contact(in.u64(), in.u64()));
        }
        return new Reach(contacts);
    }
}
