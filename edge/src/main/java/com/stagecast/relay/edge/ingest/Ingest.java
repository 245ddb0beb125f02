package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.media.voice.credential.Receipts;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs the SDK's speaker for clients that cannot, with their own tokens. The brokers decide who is heard, as for any
 * speaker. The checks here only keep strangers from opening sockets, and give a wrong token a prompt answer.
 */
public final class Ingest {
    private static final int MAX_SPEAKERS = 512;

    /** As many as a broker keeps. Without it, one guest's token could take every place from the caster. */
    private static final int MAX_SOURCES_EACH = 8;

    /** A monitor may wait for hours to be put on a stage. A crowd of those must leave places for the people who speak. */
    private static final int PLACES_FOR_WAITING = MAX_SPEAKERS / 2;

    private static final int MAX_CHECKING = 64;
    private static final int RETRY_MS = 1000;
    private static final long CONNECT_NS = 4 * Timing.SECOND;

    private final Env env;
    private final String node;
    private final Receipts receipts;
    private final Catalog catalog;
    private final Relay relay;
    private final Ports ports;
    private final Timers timers;
    private final List<Source> sources = new ArrayList<>();
    private int checking;

    public Ingest(Env env, String node, Receipts receipts, Catalog catalog, Relay relay, Ports ports, Timers timers) {
        this.env = env;
        this.node = node;
        this.receipts = receipts;
        this.catalog = catalog;
        this.relay = relay;
        this.ports = ports;
        this.timers = timers;
    }

    /**
     * Connects to the room's brokers, and hands over the source once one has answered. A refusal goes to the client.
     *
     * @param shown a {@link Credential}
     * @param twins a number that all sources of the same packets share, or 0
     */
    public void open(String shown, long twins, Declaration declared, Client client, Consumer<Source> ready) {
        if (checking >= MAX_CHECKING || sources.size() >= MAX_SPEAKERS) {
            client.onEnded(Reason.OVERLOADED, RETRY_MS);
            return;
        }
        checking++;
        Credential credential = Credential.parse(shown);
        receipts.check(credential.token(), credential.receipt(), checked -> {
            checking--;
            switch (checked.bearer().judge(catalog, Claims.Access.SPEAKER)) {
                case Bearer.Refused(Reason reason) ->
                    client.onEnded(
                            reason, reason == Reason.UNAVAILABLE || reason == Reason.NO_SUCH_ROOM ? RETRY_MS : 0);
                case Bearer.Admitted admitted
                when sources.size() >= PLACES_FOR_WAITING && onlyWaits(admitted, declared) ->
                    client.onEnded(Reason.OVERLOADED, RETRY_MS);
                case Bearer.Admitted(long room, Claims claims) -> {
                    String speaker = claims.participant();
                    Source.Owner owner = new Source.Owner(
                            room, speaker, client, done -> receipts.sign(room, speaker, 0, checked.token(), done));
                    connect(credential, declared.options(twins, node), owner, ready);
                }
            }
        });
    }

    private boolean onlyWaits(Bearer.Admitted admitted, Declaration declared) {
        Room room = catalog.room(admitted.room());
        return declared.isMonitor()
                && (room == null || room.stage().voice(admitted.claims().participant()) == null);
    }

    private void connect(Credential credential, SpeakerOptions options, Source.Owner owner, Consumer<Source> ready) {
        Ports.Opened port;
        try {
            port = ports.open(0);
        } catch (IOException outOfSockets) {
            env.counters().dropped("ingest_no_socket").increment();
            owner.client().onEnded(Reason.OVERLOADED, RETRY_MS);
            return;
        }
        Source source;
        try {
            source = new Source(port, relay, credential, options, owner, ready);
        } catch (IllegalArgumentException unfitForASpeaker) {
            port.close().run();
            owner.client().onEnded(Reason.BAD_TOKEN, 0);
            return;
        }
        track(source);
        timers.after(CONNECT_NS, () -> source.endIfUnconnected(RETRY_MS));
    }

    /** They are in the order of their opening. What the repeats of a registration add goes first. */
    private static void endOneOf(List<Source> own) {
        for (int i = 0; i < own.size(); i++) {
            Source each = own.get(i);
            if (each.isRetired() || own.subList(0, i).stream().anyMatch(each::repeats)) {
                each.end(Reason.OVERLOADED, RETRY_MS);
                return;
            }
        }
        Collections.min(own, Comparator.comparing(Source::isOnAir).thenComparing(Source::isPlainRtp))
                .end(Reason.REPLACED, 0);
    }

    private void track(Source source) {
        List<Source> own = sources.stream().filter(source::isSameSpeaker).toList();
        if (own.size() == MAX_SOURCES_EACH) {
            endOneOf(own);
        }
        Counter gauge = env.counters().get("ingest_speakers");
        sources.add(source);
        gauge.set(sources.size());
        source.whenEnded(() -> {
            sources.remove(source);
            gauge.set(sources.size());
        });
    }
}
