package com.stagecast.relay.server.config;

import com.stagecast.relay.protocol.env.Address;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What a voice node's edges allow beyond WHIP, WHEP and WebSockets.
 *
 * @param rtpFrom the networks, as {@code IP/BITS}, that may send plain RTP; with none, the RTP port stays closed
 * @param demoBackend whether it stands in for an application's backend, for the room page
 * @param publicUrl where clients reach it through a reverse proxy, without a final slash; empty if they come directly
 */
public record EdgeSettings(List<String> rtpFrom, boolean demoBackend, String publicUrl) {
    private static final Pattern URL =
            Pattern.compile("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:[0-9]{1,5})?(/[A-Za-z0-9._~-]+)*");

    public static final EdgeSettings DEFAULT = new EdgeSettings(List.of(), false);

    public EdgeSettings(List<String> rtpFrom, boolean demoBackend) {
        this(rtpFrom, demoBackend, "");
    }

    public static boolean isUrl(String text) {
        return URL.matcher(text).matches();
    }

    static EdgeSettings read(Table in) {
        for (String network : in.texts("rtp_from")) {
            try {
                rule(network);
            } catch (IllegalArgumentException e) {
                throw in.bad("rtp_from", "must list networks such as \"10.1.0.0/24\", not \"" + network + "\"");
            }
        }
        String url = in.text("public_url", "").replaceFirst("/$", "");
        if (in.has("public_url") && !isUrl(url)) {
            throw in.bad("public_url", "must be a URL such as \"https://example.com/voice-1\", not \"" + url + "\"");
        }
        return new EdgeSettings(in.texts("rtp_from"), in.flag("demo_backend"), url);
    }

    public Predicate<Address> mayRtpComeFrom() {
        List<IpSubnetFilterRule> rules =
                rtpFrom.stream().map(EdgeSettings::rule).toList();
        return from -> rules.stream().anyMatch(rule -> rule.matches(from.toSocketAddress()));
    }

    private static IpSubnetFilterRule rule(String network) {
        int slash = network.indexOf('/');
        InetAddress ip = InetAddress.ofLiteral(network.substring(0, Math.max(0, slash)));
        return new IpSubnetFilterRule(ip, Integer.parseInt(network.substring(slash + 1)), IpFilterRuleType.ACCEPT);
    }
}
