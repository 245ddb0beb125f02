package com.stagecast.relay.raft.net;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.util.NetUtils;

/** A member of a replica group, and the {@code host:port} at which the others reach it. */
public record Member(String name, String address) {
    public static Member of(Node node, Role role) {
        return new Member(node.name(), node.peerAddressOf(role).toString());
    }

    public static Member of(RaftPeer peer) {
        return new Member(peer.getId().toString(), peer.getAddress());
    }

    /** The same member, at the address to which this process connects for it. */
    public Member routedBy(Impairment network) {
        Address listed = Address.of(NetUtils.createSocketAddr(address));
        Address routed = network.route(listed);
        return routed.equals(listed) ? this : new Member(name, routed.toString());
    }

    public RaftPeer toPeer() {
        return RaftPeer.newBuilder().setId(name).setAddress(address).build();
    }

    public void write(Writer out) {
        out.text(name).text(address);
    }

    public static Member read(Reader in) {
        return new Member(in.text(), in.text());
    }
}
