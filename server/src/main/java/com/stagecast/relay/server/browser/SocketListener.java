package com.stagecast.relay.server.browser;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A listener that behaves on the wire as the browser client does on WebSockets. web/src/socket-pair.ts has the reasons. */
public final class SocketListener extends WebListener implements SocketLine.Events {
    private static final long COVER_AFTER_NS = 300 * Timing.MS;
    private static final long LEAVE_AFTER_NS = 700 * Timing.MS;
    private static final long SILENT_NS = 2500 * Timing.MS;
    private static final long SPREAD_NS = 1500 * Timing.MS;
    private static final int MOST_DOUBLINGS = 4;
    private static final long NEVER = Long.MAX_VALUE;

    private @Nullable SocketLine joining;
    private @Nullable SocketLine server;
    private @Nullable SocketLine standby;
    private @Nullable SocketLine dialled;
    private @Nullable Named named;
    private String serverName = "";
    private boolean moving;
    private boolean hadStandby;
    private int failures;
    private long standbyAtNs = NEVER;
    private long askedNs = NEVER;
    private long grant;
    private long sequence;

    private record Named(String url, String ticket) {}

    public SocketListener(Env env, Setting setting, String token, ListenerEvents events) {
        super(env, setting, token, events);
    }

    @Override
    public void leave(boolean goodbye) {
        left = true;
        Stream.of(joining, server, standby, dialled).filter(Objects::nonNull).forEach(line -> line.close(goodbye));
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {}

    @Override
    void dial(Node called) {
        joining =
                new SocketLine(env, setting, setting.stack().urlOf(called), "/v1/listen" + inbox.query(), token, this);
    }

    @Override
    long tend(long nowNs) {
        long dueNs = Math.min(watch(joining, 2 * SILENT_NS), watch(server, SILENT_NS));
        dueNs = Math.min(dueNs, Math.min(watch(dialled, 2 * SILENT_NS), watch(standby, 3 * SILENT_NS)));
        if (nowNs >= standbyAtNs && named != null) {
            standbyAtNs = NEVER;
            dialled = new SocketLine(
                    env, setting, URI.create(named.url()), "/v1/standby" + inbox.query(), named.ticket(), this);
            dueNs = Math.min(dueNs, nowNs + SILENT_NS);
        }
        return Math.min(Math.min(dueNs, watchAudio(nowNs)), standbyAtNs);
    }

    @Override
    public void onAudio(SocketLine from, ByteBuffer message) {
        long itsGrant = message.getLong();
        long itsSequence = message.getLong();
        boolean isNew = itsGrant > grant || (itsGrant == grant && itsSequence > sequence);
        if (from.ageNs(message.getLong() * 1000) < Timing.MAX_AGE_NS && isNew) {
            grant = itsGrant;
            sequence = itsSequence;
            int durationUs = message.getInt();
            byte[] payload = new byte[message.remaining()];
            message.get(payload);
            play(grant, sequence, durationUs, payload);
        }
    }

    @Override
    public void onText(SocketLine from, JsonNode message) {
        switch (message.path("type").asText()) {
            case "status" -> onStatus(from, message);
            case "standby" ->
                onNamed(new Named(
                        message.path("url").asText(), message.path("ticket").asText()));
            case "yield" -> {
                if (dialled == null && standbyAtNs == NEVER) {
                    takeOver();
                }
            }
            default -> {}
        }
    }

    @Override
    public void onItem(SocketLine from, JsonNode item) {
        inbox.onItem(from, item);
    }

    @Override
    public void onEnded(SocketLine from, Cause cause, long retryNs) {
        if (from == joining) {
            joining = null;
            if (server == null) {
                onFailed(cause, retryNs);
            } else {
                dialAfter(retryNs);
            }
        } else if (from != server) {
            standby = from == standby ? null : standby;
            dialled = from == dialled ? null : dialled;
            if (dialled == null) {
                dialStandbyWithin(SPREAD_NS << Math.min(failures++, MOST_DOUBLINGS));
            }
        } else if (!((cause == Cause.SERVER_LOST || cause == Cause.DRAINING) && takeOver())) {
            replaceServer(null);
            if (!moving) {
                onFailed(cause, retryNs);
            }
        }
    }

    private void onStatus(SocketLine from, JsonNode status) {
        if (from == joining) {
            replaceServer(from);
            joining = null;
            moving = false;
        } else if (from == dialled) {
            close(standby);
            standby = from;
            dialled = null;
            hadStandby = true;
            failures = 0;
        }
        if (from == server) {
            inbox.onStatus(status);
        }
        String name = status.path("server").asText();
        if (from == server && !name.equals(serverName)) {
            serverName = name;
            onSeated(node -> node.name().equals(name));
        }
        if (from == server && !moving && status.path("move").asBoolean()) {
            moving = true;
            dialAfter(env.random().nextLong(3 * Timing.SECOND));
        }
    }

    private void onNamed(Named now) {
        boolean isKnown = named != null && named.url().equals(now.url());
        named = now;
        if (isKnown && standby != null && standbyAtNs == NEVER) {
            standby.say("!show " + now.ticket());
        } else if (!isKnown || failures > 1) {
            dialStandbyWithin(hadStandby ? SPREAD_NS : 1);
        }
    }

    private void dialStandbyWithin(long withinNs) {
        close(dialled);
        dialled = null;
        standbyAtNs = env.nowNs() + env.random().nextLong(withinNs);
    }

    /** Ends a line that has had no status for too long, and returns when to look again. */
    private long watch(@Nullable SocketLine line, long patienceNs) {
        if (line != null && env.nowNs() - line.statusNs >= patienceNs) {
            line.end(Cause.SERVER_LOST, 0);
            return env.nowNs();
        }
        return line == null ? NEVER : line.statusNs + patienceNs;
    }

    private long watchAudio(long nowNs) {
        if (server == null || standby == null) {
            return NEVER;
        } else if (askedNs != NEVER && nowNs < askedNs + LEAVE_AFTER_NS) {
            return askedNs + LEAVE_AFTER_NS;
        } else if (askedNs != NEVER && server.heardNs < askedNs && standby.heardNs > askedNs) {
            takeOver();
            return nowNs;
        } else if (nowNs - server.heardNs < COVER_AFTER_NS) {
            askedNs = NEVER;
            return server.heardNs + COVER_AFTER_NS;
        }
        askedNs = nowNs;
        standby.say("!cover");
        return askedNs + LEAVE_AFTER_NS;
    }

    private boolean takeOver() {
        SocketLine next = standby;
        if (next != null) {
            standby = null;
            replaceServer(next);
            next.statusNs = env.nowNs();
            next.say("!take");
        }
        return next != null;
    }

    private void replaceServer(@Nullable SocketLine next) {
        Stream.of(server, standby, dialled).forEach(SocketListener::close);
        server = next;
        serverName = "";
        standby = null;
        dialled = null;
        named = null;
        standbyAtNs = NEVER;
        askedNs = NEVER;
        if (next != null) {
            next.heardNs = env.nowNs();
        }
    }

    private static void close(@Nullable SocketLine line) {
        if (line != null) {
            line.close(true);
        }
    }
}
