package com.stagecast.relay.protocol.door;

import com.stagecast.relay.protocol.secure.SigningKey;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Where a cluster is and how to recognise it: {@code stagecast://HOST:PORT[,HOST:PORT...]/KEY}. Each host is a door,
 * which any voice server can be, and the key is the cluster's public key in base64url. The doors are unresolved.
 */
public record RelayUrl(List<InetSocketAddress> doors, byte[] clusterKey) {
    private static final String SCHEME = "stagecast://";

    /** Throws {@link IllegalArgumentException}, with the cause, for anything that is not such a URL. */
    public static RelayUrl parse(String url) {
        int slash = url.indexOf('/', SCHEME.length());
        if (!url.startsWith(SCHEME) || slash < 0) {
            throw new IllegalArgumentException("a relay URL looks like " + SCHEME + "HOST:PORT/KEY, not " + url);
        }
        List<InetSocketAddress> doors = new ArrayList<>();
        for (String door : url.substring(SCHEME.length(), slash).split(",", -1)) {
            doors.add(parseDoor(door));
        }
        String key = url.substring(slash + 1);
        if (!key.matches("[A-Za-z0-9_-]{" + (SigningKey.KEY_BYTES * 4 + 2) / 3 + "}")) {
            throw new IllegalArgumentException("the relay URL must end in the cluster's key: 43 base64url characters");
        }
        return new RelayUrl(List.copyOf(doors), Base64.getUrlDecoder().decode(key));
    }

    private static InetSocketAddress parseDoor(String door) {
        try {
            URI uri = new URI("//" + door).parseServerAuthority();
            if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > 0xffff) {
                throw new URISyntaxException(door, "no host or port");
            }
            return InetSocketAddress.createUnresolved(uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("'" + door + "' in the relay URL is not HOST:PORT", e);
        }
    }

    @Override
    public String toString() {
        return doors.stream().map(RelayUrl::format).collect(Collectors.joining(",", SCHEME, "/"))
                + Base64.getUrlEncoder().withoutPadding().encodeToString(clusterKey);
    }

    /** A door as {@code HOST:PORT}. */
    public static String format(InetSocketAddress door) {
        String host = door.getHostString();
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + door.getPort();
    }
}
