package com.stagecast.relay.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** The name under which Ratis finds our {@link Transport}. It makes one of these by reflection. */
public final class GatedGrpc implements RpcType {
    @Override
    public String name() {
        return GatedGrpc.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(name(), Transport.class);
    }
}
