package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Runs the SDK's speaker for clients that cannot, with their own tokens. The brokers decide who is heard, as for any
 * speaker. The checks here only keep strangers from opening sockets, and give a wrong token a prompt answer.
 */
public final class Ingest {
    private static final int MAX_SPEAKERS = 512;

    /** As many as a broker keeps. Without it, one guest's token could take every place from the caster. */
    private static final int MAX_SOURCES_EACH = 8;

    private static final int MAX_CHECKING = 64;
    private static final int RETRY_MS = 1000;
    private static final long CONNECT_NS = 4 * Timing.SECOND;

    private final Env env;
    private final Tokens tokens;
    private final Catalog catalog;
    private final Relay relay;
    private final Ports ports;
    private final Timers timers;
    private final List<Source> sources = new ArrayList<>();
    private int checking;

    public Ingest(NodeContext context, Catalog catalog, Relay relay, Ports ports, Timers timers) {
        this.env = context.env();
        this.tokens = context.tokens();
        this.catalog = catalog;
        this.relay = relay;
        this.ports = ports;
        this.timers = timers;
    }

    /**
     * Connects to the room's brokers, and hands over the source once one has answered. A refusal goes to the client.
     *
     * @param twins a number that all sources of the same packets share, or 0
     */
    public void open(String token, long twins, Client client, Consumer<Source> ready) {
        if (checking >= MAX_CHECKING || sources.size() >= MAX_SPEAKERS) {
            client.onEnded(Reason.OVERLOADED, RETRY_MS);
            return;
        }
        checking++;
        long wallMs = env.wallMs();
        env.offload(() -> verify(token, wallMs), Optional.<Claims>empty(), verified -> {
            checking--;
            Claims claims = verified.orElse(null);
            Room room = claims == null ? null : catalog.room(claims.room());
            if (claims == null) {
                client.onEnded(Reason.BAD_TOKEN, 0);
            } else if (claims.isExpired(wallMs) || claims.access() != Claims.Access.SPEAKER) {
                client.onEnded(claims.isExpired(wallMs) ? Reason.TOKEN_EXPIRED : Reason.WRONG_ROLE, 0);
            } else if (room == null) {
                client.onEnded(catalog.version() == 0 ? Reason.UNAVAILABLE : Reason.NO_SUCH_ROOM, RETRY_MS);
            } else {
                connect(
                        token,
                        new SpeakerOptions(twins, true),
                        new Source.Owner(room.id(), claims.participant(), client),
                        ready);
            }
        });
    }

    private void connect(String token, SpeakerOptions options, Source.Owner owner, Consumer<Source> ready) {
        try {
            Source source = new Source(ports.open(0), relay, token, options, owner, ready);
            track(source);
            timers.after(CONNECT_NS, () -> source.endIfUnconnected(RETRY_MS));
        } catch (IOException outOfSockets) {
            env.counters().dropped("ingest_no_socket").increment();
            owner.client().onEnded(Reason.OVERLOADED, RETRY_MS);
        }
    }

    private void track(Source source) {
        List<Source> own = sources.stream().filter(source::isSameSpeaker).toList();
        if (own.size() == MAX_SOURCES_EACH) {
            own.getFirst().end(Reason.REPLACED, 0);
        }
        Counter gauge = env.counters().get("ingest_speakers");
        sources.add(source);
        gauge.set(sources.size());
        source.whenEnded(() -> {
            sources.remove(source);
            gauge.set(sources.size());
        });
    }

    private Optional<Claims> verify(String token, long wallMs) {
        try {
            return Optional.of(tokens.verify(token, wallMs));
        } catch (Tokens.BadTokenException e) {
            return Optional.empty();
        }
    }
}
