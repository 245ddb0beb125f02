package com.stagecast.relay.edge.http;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.EdgeConfig;
import com.stagecast.relay.edge.session.SessionName;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.door.Locate;
import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The URLs of voice nodes, and which of them to send a listener on to. It asks the same door as native clients do. Call it on the voice server's thread. */
public final class Signposts {
    private static final Set<Reason> TRY_ELSEWHERE =
            Set.of(Reason.WRONG_SERVER, Reason.DRAINING, Reason.OVERLOADED, Reason.UNAVAILABLE);

    private final Node self;
    private final VoiceServer voice;
    private final EdgeConfig config;

    public Signposts(Node self, VoiceServer voice, EdgeConfig config) {
        this.self = self;
        this.voice = voice;
        this.config = config;
    }

    /** Null for a server that joined with no URL, or a node that this one's cluster file lacks. */
    public @Nullable String urlOf(Node node) {
        return config.urls().apply(node);
    }

    /** A browser must be given no server that fails this test. */
    public boolean hasUrl(Node node) {
        return urlOf(node) != null;
    }

    /** Any thread may call it. */
    @Nullable
    String ownUrl() {
        return urlOf(self);
    }

    /** The URL of the other node that opened this session, for a request that a load balancer has sent astray. */
    public @Nullable String ownerOf(String session) {
        Node first = voice.mesh().catalog().node(SessionName.firstServer(session));
        return first == null || first.name().equals(self.name()) ? null : urlOf(first);
    }

    /** The same, but only if that node is in another cell. */
    @Nullable
    String inAnotherCell(String session) {
        Node first = voice.mesh().catalog().node(SessionName.firstServer(session));
        return first == null || first.cell().equals(self.cell()) ? null : urlOf(first);
    }

    List<String> all() {
        return voice.mesh().catalog().nodes(Role.VOICE).stream()
                .map(this::urlOf)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Where a listener who was refused here may fare better, if anywhere. */
    public @Nullable String elsewhere(String token, @Nullable Reason refusal) {
        if (refusal == null || !TRY_ELSEWHERE.contains(refusal) || !(route(token) instanceof Route.Seats seats)) {
            return null;
        }
        Stream<Address> otherCells = seats.referrals().stream()
                .filter(referral -> !referral.cell().equals(self.cell()))
                .flatMap(referral -> referral.doors().stream());
        return Stream.concat(seats.servers().stream(), otherCells)
                .flatMap(address -> voice.mesh().catalog().nodes(Role.VOICE).stream()
                        .filter(node -> node.allAddresses().contains(address)))
                .findFirst()
                .map(this::urlOf)
                .orElse(null);
    }

    private @Nullable Route route(String token) {
        try {
            return voice.door()
                    .routeAmong(
                            node -> hasUrl(node) && !node.name().equals(self.name()),
                            new Locate(Locate.Purpose.JOIN, Locate.Step.AGAIN, TokenRoom.of(token), ""),
                            self.address());
        } catch (IllegalArgumentException namesNoRoom) {
            return null;
        }
    }
}
