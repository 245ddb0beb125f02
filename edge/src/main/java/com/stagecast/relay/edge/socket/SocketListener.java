package com.stagecast.relay.edge.socket;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.media.voice.local.SeatEvents;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One WebSocket's seat, or its standby for a seat on another server. It lives on the voice server's thread. */
final class SocketListener implements SeatEvents, Session {
    private static final String SHOW = "show ";
    private static final Pattern STUCK = Pattern.compile("stuck (\\d{1,18}) ([0-8]?\\d{1,18})");

    /** Bounds what one client's orders can cost. */
    private static final long AGAIN_AFTER_NS = Timing.SECOND;

    private final SocketListeners listeners;
    private final Sockets sockets;
    private final Channel channel;
    private final Client client;
    private final String behind;
    private final Form form;
    private LocalListeners.@Nullable PairedHandle handle;
    private @Nullable SocketPlayback playback;
    private @Nullable Node standby;
    private String participant = "";
    private boolean seated;
    private boolean mustMove;
    private long shownNs = Long.MIN_VALUE / 2;
    private long coveredNs = Long.MIN_VALUE / 2;

    /** {@code behind} names the server that this one stands by for, if any. */
    SocketListener(SocketListeners listeners, Channel channel, Client client, String behind, Form form) {
        this.form = form;
        this.listeners = listeners;
        this.channel = channel;
        this.client = client;
        this.behind = behind;
        sockets = listeners.sockets;
    }

    void apply(Function<SeatEvents, LocalListeners.PairedHandle> application) {
        handle = application.apply(this);
    }

    boolean standsBy() {
        return !seated;
    }

    @Nullable
    SocketPlayback playback() {
        return playback;
    }

    @Override
    public Signals.@Nullable Answer signal(Signals signals) {
        return handle().signal(signals);
    }

    /** See {@link SocketOutput#enclose}. */
    void enclose(byte @Nullable [] status) {
        if (playback != null) {
            playback.output.enclose(status);
        }
    }

    /** Names a standby if the listener needs another. Call it about once a second. */
    void tend() {
        soundOut();
        if (standby != null && sockets.voice.absences().mayBeStalling(standby.name())) {
            return; // Another would cost a TLS handshake.
        }
        Node other = handle().otherStandby(standby == null ? "" : standby.name(), sockets.signposts::hasUrl);
        if (other != null) {
            sockets.env.counters().get("socket_standbys_named_total").increment();
            standby = other;
            nameStandby();
        } else if (handle().shouldMove()) {
            Backlog.offer(channel, BrowserSocket.text(BrowserSocket.message("yield")));
        }
    }

    void onRoundTrip(long roundTripNs) {
        handle().setStrained(roundTripNs > LocalListeners.STRAINED_ROUND_TRIP_NS);
    }

    /** TCP hides a full network, so while others report one, a ping finds out whether this listener shares it. */
    private void soundOut() {
        if (!seated || !sockets.voice.threadPace().isCongested()) {
            handle().setStrained(false);
        } else if (!Backlog.offer(channel, new PingWebSocketFrame(Unpooled.copyLong(sockets.env.nowNs())))) {
            handle().setStrained(true);
        }
    }

    void onAnswered() {
        handle().takeUp();
    }

    void onOrder(String order) {
        long nowNs = sockets.env.nowNs();
        Matcher stuck = STUCK.matcher(order);
        if (playback != null && stuck.matches()) {
            Mark mark = new Mark(Long.parseUnsignedLong(stuck.group(1)), Long.parseUnsignedLong(stuck.group(2)));
            sockets.voice.local().onStuck(playback.crowd.room, mark);
        } else if (seated || playback == null) {
            return;
        } else if (order.equals("take")) {
            handle().takeOver();
        } else if (order.equals("cover") && sockets.voice.threadPace().isBusy()) {
            // The cell would have noticed a death, and a second stream would make overload worse.
            sockets.env.counters().dropped("cover_while_busy").increment();
        } else if (order.equals("cover") && nowNs - coveredNs >= AGAIN_AFTER_NS) {
            coveredNs = nowNs;
            sockets.env.counters().get("covers_total").increment();
            playback.cover();
            handle().onCover();
        } else if (order.startsWith(SHOW) && nowNs - shownNs >= AGAIN_AFTER_NS) {
            shownNs = nowNs;
            handle().show(StandbyTicket.parse(order.substring(SHOW.length())).bytes());
        }
    }

    @Override
    public void onStandingBy(long room, String name) {
        participant = name;
        SocketPlayback entered = enter(room);
        client.onOpened(this, "");
        entered.place();
        if (entered.plays()) {
            handle().onCover();
        }
    }

    @Override
    public boolean isCovered() {
        return playback != null && playback.plays();
    }

    @Override
    public void onSeated(long room, String name, byte[] pass) {
        participant = name;
        seated = true;
        sockets.env.counters().get("socket_listeners").add(1);
        if (playback == null) {
            sockets.voice.threadPace().onJoin();
            enter(room).seat();
            client.onOpened(this, "");
        } else {
            playback.seat();
            client.onChanged();
        }
    }

    @Override
    public void onSurvey() {
        client.onSurvey();
    }

    @Override
    public void onMove(boolean leaveCell) {
        mustMove = true;
    }

    @Override
    public void onEnded(Reason reason, int retryMs) {
        close();
        client.onEnded(reason, retryMs);
    }

    @Override
    public Status status() {
        SocketListeners.Crowd crowd = playback == null ? null : playback.crowd;
        return Status.ofListener(
                crowd == null ? 0 : crowd.room,
                participant,
                crowd == null ? 0 : crowd.ageNs(),
                false,
                mustMove ? Move.SOON : Move.NO,
                0,
                OptionalInt.empty());
    }

    @Override
    public void renew(Renewed done) {
        handle().renew(receipt -> {
            done.accept(receipt, new byte[0]);
            nameStandby();
        });
    }

    @Override
    public void close() {
        handle().close();
        if (playback != null) {
            sockets.env.counters().get("socket_listeners").add(seated ? -1 : 0);
            playback.close();
            playback = null;
        }
    }

    private SocketPlayback enter(long room) {
        playback = new SocketPlayback(listeners, channel, room, form, true, behind);
        return playback;
    }

    /** With a fresh ticket. */
    private void nameStandby() {
        String url = standby == null ? null : sockets.signposts.urlOf(standby);
        if (url != null) {
            String ticket = new StandbyTicket(sockets.self.name(), handle().ticket()).encode();
            Backlog.insist(
                    channel,
                    BrowserSocket.text(
                            BrowserSocket.message("standby").put("url", url).put("ticket", ticket)));
        }
    }

    private LocalListeners.PairedHandle handle() {
        return Objects.requireNonNull(handle);
    }
}
