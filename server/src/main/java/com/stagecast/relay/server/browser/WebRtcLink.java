package com.stagecast.relay.server.browser;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a {@link WebRtcListener}: a socket to {@code /v1/play}, and a peer connection on a port of its own.
 * web/src/link.ts, line.ts and pulse.ts have the reasons for its times.
 */
final class WebRtcLink implements Machine, SocketLine.Events {
    private static final long NEVER = Long.MAX_VALUE;

    /** TCP, TLS and the upgrade, which the link model does not reach. */
    private static final int TRIPS_TO_OPEN = 3;

    private static final long SILENT_NS = 2500 * Timing.MS;
    private static final long UNFED_NS = 1500 * Timing.MS;
    private static final long CONNECT_NS = 3 * Timing.SECOND;
    private static final long ASK_AFTER_NS = 250 * Timing.MS;
    private static final long ANSWER_MARGIN_NS = 150 * Timing.MS;
    private static final long HURRY_EVERY_NS = 1100 * Timing.MS;

    private static final int MISSING_PACKETS = 5;
    private static final long OVERTAKEN_NS = 200 * Timing.MS;

    private final PeerPort port;
    private final Env env;
    private final WebListener.Setting setting;
    private final URI url;
    private final String credential;
    private final WebInbox inbox;
    private final Events events;
    private final long id;
    private final long openAtNs;
    private @Nullable SocketLine line;
    private @Nullable MessageStandby standby;
    private @Nullable WhepPlayer player;
    private @Nullable JsonNode status;
    private State state = State.DIALLING;
    private boolean lineHasEnded;
    private long endedNs;
    private long connectByNs = NEVER;
    private long datagramNs;
    private OptionalInt rtpOffset = OptionalInt.empty();
    private long hurriedNs = Long.MIN_VALUE / 2;
    private long askedNs = NEVER;
    private long judgedNs;
    private long countedNs;
    private int packetsCounted;
    private long blockedAtNs = NEVER;
    private long unfedSinceNs = NEVER;

    private enum State {
        DIALLING,
        PLAYING,
        LOST,
        CLOSED
    }

    interface Events {
        /** It has a status and its keys. */
        void onUp(WebRtcLink link, JsonNode status);

        void onStatus(WebRtcLink link, JsonNode status);

        void onReceipt(String receipt);

        /** Its packet reached this host {@code heldNs} ago. */
        void onFrame(WebRtcLink link, byte[] payload, int timestamp, long heldNs);

        void onTakenOver(WebRtcLink link, Address standby);

        /** Its server has gone, and its standby carries it. */
        void onCovered(WebRtcLink link);

        void onLost(WebRtcLink link, Cause cause, long retryNs, @Nullable URI elsewhere);
    }

    WebRtcLink(PeerPort port, WebListener.Setting setting, URI url, String credential, WebInbox inbox, Events events) {
        this.inbox = inbox;
        this.port = port;
        this.setting = setting;
        this.url = url;
        this.credential = credential;
        this.events = events;
        env = port.env();
        id = env.random().nextLong();
        openAtNs = env.nowNs() + TRIPS_TO_OPEN * 2 * setting.delayNs();
        port.start().accept(this);
    }

    boolean plays() {
        return state == State.PLAYING;
    }

    boolean wasOfferedStandby() {
        return player != null && player.candidates().size() > 1;
    }

    /** That of the last status which had one. */
    OptionalInt rtpOffset() {
        return rtpOffset;
    }

    void close(boolean goodbye) {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            if (line != null && goodbye) {
                line.say("!leave");
            }
            if (line != null) {
                line.close(goodbye);
            }
            if (standby != null) {
                standby.close(goodbye);
            }
            if (player != null) {
                player.close(goodbye);
            }
            port.close().run();
        }
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        if (player != null) {
            datagramNs = env.nowNs();
            player.onDatagram(from, datagram);
        }
    }

    @Override
    public long onTick() {
        if (env.nowNs() < openAtNs) {
            return openAtNs;
        } else if (line == null) {
            String greeting =
                    credential + "\n" + WhepPlayer.offer(setting.stack().identity(), id) + WhepPlayer.TAKES_RED
                            + WhepPlayer.TAKES_BEACONS;
            line = new SocketLine(env, setting, url, "/v1/play" + inbox.query(), greeting, this);
        }
        comeUpIfReady();
        long dueNs = Math.min(watchLine(line), watchPeer());
        dueNs = plays() ? Math.min(dueNs, watchPulse(line)) : dueNs;
        dueNs = plays() ? Math.min(dueNs, watchUdp()) : dueNs;
        return player == null || state == State.CLOSED ? dueNs : Math.min(dueNs, player.onTick());
    }

    @Override
    public void onAudio(SocketLine from, ByteBuffer message) {
        throw new IllegalStateException("audio came on a socket that only follows a session");
    }

    @Override
    public void onText(SocketLine from, JsonNode message) {
        switch (message.path("type").asText()) {
            case "answer" -> {
                datagramNs = env.nowNs();
                connectByNs = env.nowNs() + CONNECT_NS;
                standby =
                        new MessageStandby(env, setting, message.path("session").asText(), inbox);
                String answer = message.path("sdp").asText();
                player = RtpFrames.play(env, setting, id, answer, this::onFrame, to -> events.onTakenOver(this, to));
            }
            case "receipt" -> events.onReceipt(message.path("receipt").asText());
            case "status" -> {
                status = message;
                if (standby != null) {
                    standby.onServersStatus(message);
                }
                rtpOffset = message.has("rtpOffset")
                        ? OptionalInt.of(message.path("rtpOffset").asInt())
                        : rtpOffset;
                if (plays()) {
                    events.onStatus(this, message);
                    watchFeed(message);
                    countPackets(message.path("packets").asInt());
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
        lineHasEnded = true;
        if (standby != null) {
            standby.take();
        }
        endedNs = env.nowNs();
        if (plays()
                && cause == Cause.SERVER_LOST
                && status != null
                && status.path("standby").asBoolean()) {
            events.onCovered(this);
        } else {
            lose(cause, retryNs, from.elsewhere);
        }
    }

    private void onFrame(byte[] payload, int timestamp) {
        comeUpIfReady();
        events.onFrame(this, payload, timestamp, port.heldNs().getAsLong());
    }

    private void comeUpIfReady() {
        if (state == State.DIALLING && status != null && player != null && player.isSecured()) {
            state = State.PLAYING;
            connectByNs = NEVER;
            judgedNs = env.nowNs();
            events.onUp(this, status);
        }
    }

    private void watchFeed(JsonNode latest) {
        boolean isFed = !latest.path("speakerState").asText().equals("unknown");
        unfedSinceNs = isFed ? NEVER : Math.min(unfedSinceNs, env.nowNs());
        if (!isFed && env.nowNs() - unfedSinceNs >= UNFED_NS) {
            lose(Cause.NO_FEED, 0, null);
        }
    }

    /** It goes by the first status since a packet last came, as web/src/udp-watch.ts does. */
    private void countPackets(int sent) {
        if (packetNs() >= countedNs) {
            countedNs = env.nowNs();
            packetsCounted = sent;
        } else if (sent - packetsCounted >= MISSING_PACKETS) {
            blockedAtNs = Math.min(blockedAtNs, env.nowNs() + OVERTAKEN_NS);
        }
    }

    private long watchUdp() {
        if (env.nowNs() >= blockedAtNs) {
            if (packetNs() < Math.min(countedNs, blockedAtNs - OVERTAKEN_NS)) {
                lose(Cause.UNREACHABLE, 0, null);
            }
            blockedAtNs = NEVER;
        }
        return blockedAtNs;
    }

    private long packetNs() {
        return player == null ? 0 : player.packetNs();
    }

    private long watchLine(SocketLine watched) {
        long dueNs = watched.statusNs + (status == null ? 2 * SILENT_NS : SILENT_NS);
        if (env.nowNs() >= dueNs) {
            watched.end(Cause.SERVER_LOST, 0);
        }
        return env.nowNs() >= dueNs || lineHasEnded ? NEVER : dueNs;
    }

    private long watchPeer() {
        long dueNs = plays() ? datagramNs + WhepListener.LOST_AFTER_NS : connectByNs;
        if (env.nowNs() < dueNs) {
            return dueNs;
        }
        lose(plays() ? Cause.SERVER_LOST : Cause.UNREACHABLE, 0, null);
        return NEVER;
    }

    /** If neither audio nor a beacon comes, it asks the server for a sign of life. */
    private long watchPulse(SocketLine watched) {
        long nowNs = env.nowNs();
        long beatNs = packetNs();
        if (beatNs <= judgedNs || (lineHasEnded && beatNs > endedNs + ASK_AFTER_NS)) {
            return NEVER; // Each silence is judged once, and none after the standby has taken over.
        }
        long askAtNs = Math.max(beatNs + ASK_AFTER_NS, hurriedNs + HURRY_EVERY_NS);
        if (askedNs == NEVER || askedNs < beatNs) {
            askedNs = NEVER;
            if (nowNs < askAtNs) {
                return askAtNs;
            }
            askedNs = nowNs;
            hurriedNs = nowNs;
            watched.say("!now");
        }
        long slackNs = status == null ? 0 : status.path("slackMs").asLong() * Timing.MS;
        long answerByNs = askedNs + 2 * setting.delayNs() + slackNs + ANSWER_MARGIN_NS;
        if (nowNs < answerByNs) {
            return answerByNs;
        }
        judgedNs = beatNs;
        if (watched.statusNs < beatNs + ASK_AFTER_NS) {
            lose(Cause.SERVER_LOST, 0, null);
        }
        return NEVER;
    }

    private void lose(Cause cause, long retryNs, @Nullable URI elsewhere) {
        if (state == State.DIALLING || state == State.PLAYING) {
            state = State.LOST;
            connectByNs = NEVER;
            events.onLost(this, cause, retryNs, elsewhere);
        }
    }
}
