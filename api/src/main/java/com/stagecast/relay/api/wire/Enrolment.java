package com.stagecast.relay.api.wire;

import com.stagecast.relay.control.registry.fleet.Joiners;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.env.Address;
import java.util.List;

/**
 * What a joined server sends to get its identity, and again every few seconds to renew it.
 *
 * @param secret in base64. The server's name is its digest
 * @param machine empty to let the registry tell it from the address
 * @param edgeUrl where browsers reach it, or empty if they cannot
 * @param privateAddress the IP at which other nodes reach it, or empty
 * @param levels of its build. A later build may add fields here and to the grant, but must do without them
 */
public record Enrolment(
        String secret,
        Joiners.Phase phase,
        String cell,
        Address address,
        List<Address> otherAddresses,
        String machine,
        int seats,
        String edgeUrl,
        String privateAddress,
        Levels levels) {
    public static final String PATH = "/v1/enrolments";

    public static final String AUTHORITY_PATH = PATH + "/authority/{nonce}";
    public static final String TOKEN_KEYS_PATH = PATH + "/token-keys";

    /** One of a member's public files, with the date that it has on that host. */
    public record File(String text, long changedMs) {}

    /** A member's {@code ca.pem}. Its identity and its signature, in base64, vouch for that where TLS cannot. */
    public record Authority(String pem, String proof) {}

    /**
     * All that a host of the cluster file has in its files.
     *
     * @param starting whether the registry has yet to hear that it is serving
     * @param levels of the member's build
     */
    public record Grant(
            String name,
            String region,
            String machine,
            boolean starting,
            String identity,
            File clusterToml,
            File jwks,
            File authority,
            Levels levels) {}
}
