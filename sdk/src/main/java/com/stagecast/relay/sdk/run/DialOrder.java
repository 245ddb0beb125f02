package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order and the pace in which a tunnel tries a host's addresses (RFC 8305). */
public final class DialOrder {
    public static final long HEAD_START_NS = UdpPaths.HEAD_START_NS;
    public static final int CONNECT_MS = 3000;

    private final Nat64 nat64;
    private @Nullable InetAddress lastReached;

    public DialOrder(Nat64 nat64) {
        this.nat64 = nat64;
    }

    public static int portOf(URI url) {
        return url.getPort() >= 0 ? url.getPort() : "https".equals(url.getScheme()) ? 443 : 80;
    }

    /** The two families take turns, starting with that of the last connection, or else the one that the platform prefers. */
    public List<Address> of(int port, InetAddress... ips) {
        Deque<Address> preferred = new ArrayDeque<>();
        Deque<Address> others = new ArrayDeque<>();
        boolean prefersIpv4 = (lastReached == null ? ips[0] : lastReached).getAddress().length == 4;
        for (InetAddress ip : ips) {
            Address direct = Address.of(new InetSocketAddress(ip, port));
            (direct.isIpv4() == prefersIpv4 ? preferred : others).add(direct);
            Address translated = nat64.translate(direct);
            if (translated != null) {
                (prefersIpv4 ? others : preferred).add(translated);
            }
        }
        List<Address> all = new ArrayList<>();
        while (!preferred.isEmpty() && !others.isEmpty()) {
            all.add(preferred.remove());
            all.add(others.remove());
        }
        all.addAll(preferred);
        all.addAll(others);
        return all;
    }

    public void onReached(InetAddress ip) {
        lastReached = ip;
    }
}
