package com.stagecast.relay.clib.core;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.sdk.run.Network;
import com.stagecast.relay.sdk.run.Tunnel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A client's network, as the C half provides it. */
final class HostNetwork implements Network {
    final HostResolver resolver;

    private final Services host;
    private final Random random;
    private final List<HostTunnel> tunnels = new ArrayList<>();
    private long streams;

    HostNetwork(Services host, Random random) {
        this.host = host;
        this.random = random;
        resolver = new HostResolver(host);
    }

    @Override
    public boolean transmit(Address to, byte[] datagram, int length) {
        return host.transmit(to, datagram, length);
    }

    @Override
    public Tunnel open(Tunnel.Plan plan) {
        HostTunnel tunnel = new HostTunnel(plan, host, resolver, random, () -> ++streams);
        tunnels.add(tunnel);
        return tunnel;
    }

    @Override
    public void lookUp(List<String> names, Runnable work) {
        resolver.lookUp(names, work);
    }

    /** A tick follows every call anyway. */
    @Override
    public void wake() {}

    @Override
    public void warn(Class<?> source, String text) {
        host.tell(Event.WARNING, 0, text);
    }

    void onStream(Call news, long stream, byte[] bytes) {
        for (HostTunnel tunnel : tunnels) {
            if (tunnel.owns(stream)) {
                tunnel.onStream(news, stream, bytes);
            }
        }
    }

    long onTick(long nowNs) {
        long dueNs = Long.MAX_VALUE;
        for (HostTunnel tunnel : tunnels) {
            dueNs = Math.min(dueNs, tunnel.onTick(nowNs));
        }
        tunnels.removeIf(HostTunnel::isOver);
        return dueNs;
    }

    void closeTunnels() {
        tunnels.forEach(HostTunnel::closeWhenSent);
        tunnels.clear();
    }
}
