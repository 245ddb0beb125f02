package com.stagecast.relay.clib.standin;

import org.jspecify.annotations.Nullable;

/** A port, with either an address or a name. */
public final class InetSocketAddress {
    private final @Nullable InetAddress address;
    private final String name;
    private final int port;

    public InetSocketAddress(InetAddress address, int port) {
        this(address, "", port);
    }

    private InetSocketAddress(@Nullable InetAddress address, String name, int port) {
        if (port < 0 || port > 0xffff) {
            throw new IllegalArgumentException("port out of range:" + port);
        }
        this.address = address;
        this.name = name;
        this.port = port;
    }

    public static InetSocketAddress createUnresolved(String name, int port) {
        return new InetSocketAddress(null, name, port);
    }

    public @Nullable InetAddress getAddress() {
        return address;
    }

    public String getHostString() {
        return address == null ? name : address.getHostAddress();
    }

    public int getPort() {
        return port;
    }
}
