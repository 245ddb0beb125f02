package com.stagecast.relay.protocol.door;

import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Where a cluster is and how to recognise it: {@code stagecast://[REVOKED@]HOST:PORT[,HOST:PORT...]/KEY}. Each host is a door,
 * which any voice server can be, and the key is the cluster's public key in base64url. The doors are unresolved.
 *
 * @param revoked how the keys of revoked nodes begin. They stand where a URL has a user, which older SDKs pass over
 */
public record RelayUrl(List<InetSocketAddress> doors, byte[] clusterKey, List<byte[]> revoked) {
    private static final String SCHEME = "stagecast://";

    /** A certificate fixes its key, so this need only tell a revoked one from the cluster's others. */
    private static final int REVOKED_BYTES = 6;

    public RelayUrl {
        revoked = revoked.stream().map(key -> Arrays.copyOf(key, REVOKED_BYTES)).collect(Collectors.toList());
    }

    /** Throws {@link IllegalArgumentException}, with the cause, for anything that is not such a URL. */
    public static RelayUrl parse(String url) {
        int slash = url.indexOf('/', SCHEME.length());
        if (!url.startsWith(SCHEME) || slash < 0) {
            throw new IllegalArgumentException("a relay URL looks like " + SCHEME + "HOST:PORT/KEY, not " + url);
        }
        List<InetSocketAddress> doors = new ArrayList<>();
        int at = url.lastIndexOf('@', slash);
        for (String door :
                url.substring(Math.max(SCHEME.length(), at + 1), slash).split(",", -1)) {
            doors.add(parseDoor(door));
        }
        String key = url.substring(slash + 1);
        if (!key.matches("[A-Za-z0-9_-]{" + (SigningKey.KEY_BYTES * 4 + 2) / 3 + "}")) {
            throw new IllegalArgumentException("the relay URL must end in the cluster's key: 43 base64url characters");
        }
        return new RelayUrl(
                List.copyOf(doors),
                Base64.getUrlDecoder().decode(key),
                at < 0 ? List.of() : parseRevoked(url.substring(SCHEME.length(), at)));
    }

    /** Accepts the cluster's nodes, but for the revoked. */
    public Trust trust() {
        Trust trust = new Trust(clusterKey);
        trust.replace(List.of(clusterKey), revoked);
        return trust;
    }

    private static List<byte[]> parseRevoked(String text) {
        int each = REVOKED_BYTES * 4 / 3;
        if (!text.matches("[A-Za-z0-9_-]++") || text.length() % each != 0) {
            throw new IllegalArgumentException("the relay URL is damaged before its '@'");
        }
        List<byte[]> revoked = new ArrayList<>();
        for (int from = 0; from < text.length(); from += each) {
            revoked.add(Base64.getUrlDecoder().decode(text.substring(from, from + each)));
        }
        return revoked;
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
        Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
        return SCHEME
                + (revoked.isEmpty()
                        ? ""
                        : revoked.stream().map(base64::encodeToString).collect(Collectors.joining("", "", "@")))
                + doors.stream().map(RelayUrl::format).collect(Collectors.joining(","))
                + "/" + base64.encodeToString(clusterKey);
    }

    /** A door as {@code HOST:PORT}. */
    public static String format(InetSocketAddress door) {
        String host = door.getHostString();
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + door.getPort();
    }
}
