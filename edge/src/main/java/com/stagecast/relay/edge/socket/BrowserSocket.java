package com.stagecast.relay.edge.socket;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.edge.ingest.Source;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.host.http.Places;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A browser's WebSocket: a listener's, a speaker's, or one that only follows a WebRTC session. docs/protocol-web.md has the
 * messages. Netty's calls arrive on the HTTP thread and are passed on; the session lives on the voice server's.
 */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows a close
final class BrowserSocket extends SocketHandler implements Client {
    private static final int MAX_QUESTION_CHARS = 32;

    /** Of the first eight bytes of a speaker's message. The others are its level. */
    private static final int TIME_BITS = 56;

    private static final String ORDER = "!";

    /** From a client that has ceased to trust what it knew of our clock, and can use no audio until it is answered. */
    private static final String ANSWER_NOW = ORDER + "now";

    /** The token and the first question, which may arrive long after their client has given up. */
    private static final int UNASKED_MESSAGES = 2;

    /** A socket that only stands by has no news, and must just be seen to live. */
    private static final int STANDBY_STATUS_EVERY_S = 3;

    private static final long RENEW_AGAIN_NS = 2 * Timing.SECOND;

    /** While its audio arrives, a speaker is told so this often, and so soon notices a path that has died. */
    private static final long BEACON_EVERY_NS = 160 * Timing.MS;

    /** From a monitor that gets no audio, and so has no other sign that its path is alive. */
    private static final String SEND_BEACONS = ORDER + "beacons";

    /** From a WebRTC client, in place of a DELETE, which would take another connection. */
    private static final String LEAVE = ORDER + "leave";

    private static final long BEACONS_PER_ORDER = 2 * Timing.SECOND / BEACON_EVERY_NS;

    private static final Pattern BIND = Pattern.compile("grant ([1-9]\\d{0,17})");

    /** From a WebRTC listener that has lost its own server's socket, to the standby that is to send it messages. */
    private static final String TAKE = ORDER + "take";

    private static final ObjectMapper JSON = new ObjectMapper();

    private final Opener opener;

    /** What a WebRTC listener wants on this socket. */
    private final int interests;

    private volatile @Nullable Channel channel;
    private volatile @Nullable SocketOutput output;
    private volatile Statuses.@Nullable Question question;
    private volatile boolean standsBy;
    private volatile boolean answered;
    private boolean introduced;
    private boolean hurried;
    private int received;
    private int seconds;
    private long orderedBeacons;

    private String credential = "";
    private @Nullable Session session;
    private @Nullable SpeakerStay stay;
    private @Nullable SocketPlayback items;
    private List<String> namedMachines = List.of();
    private boolean gone;
    private long room;
    private long renewAtNs;
    private long askedToRenewNs;
    private long beaconAtNs;

    /** Asks for the session, on the voice server's thread. */
    interface Opener {
        void open(String credential, Channel channel, Client client);

        /** Is called before that, on the HTTP thread. */
        default String credentialIn(String firstText) {
            return firstText;
        }
    }

    BrowserSocket(Sockets sockets, Opener opener) {
        this(sockets, opener, Interests.NONE);
    }

    BrowserSocket(Sockets sockets, Opener opener, int interests) {
        super(sockets);
        this.interests = interests;
        this.opener = opener;
    }

    @Override
    void onOpen(ChannelHandlerContext context) {
        channel = context.channel();
        output = new SocketOutput(context.channel());
    }

    @Override
    void onMessage(WebSocketFrame message) {
        if (message instanceof TextWebSocketFrame text) {
            onText(text.text());
        } else if (!introduced) {
            counters.dropped("socket_no_token").increment();
            channel().close();
        } else if (message.content().readableBytes() > Long.BYTES) {
            long head = message.content().readLong();
            int level = (int) Math.max(Track.NO_LEVEL, head >> TIME_BITS);
            long captureNs = head < 0 ? 0 : (head & ((1L << TIME_BITS) - 1)) * 1000;
            byte[] packet = ByteBufUtil.getBytes(message.content());
            sockets.env.post(() -> {
                if (session instanceof Source source) {
                    source.send(packet, Math.max(0, captureNs), level);
                    sendBeaconIfDue();
                }
            });
        } else {
            counters.dropped("malformed").increment();
        }
        // Last, since a hand must be stated before the earlier seat ends.
        if (!answered && ++received > UNASKED_MESSAGES) {
            sockets.env.post(this::onAnswered);
        }
    }

    private <T> void onJsonOrder(String json, Function<JsonNode, T> reader, Consumer<T> onVoiceThread) {
        try {
            T order = reader.apply(JSON.readTree(json));
            sockets.env.post(() -> onVoiceThread.accept(order));
        } catch (JsonProcessingException | IllegalArgumentException e) {
            counters.dropped("malformed").increment();
        }
    }

    private void sendMessage(MessageOrder order) {
        if (session != null) {
            session.sendMessage(
                    order.grant(),
                    order.number(),
                    order.message(),
                    result -> Backlog.offer(channel(), text(order.answer(result))));
        }
    }

    private void signal(Signals signals) {
        Signals.Answer answer = session == null ? null : session.signal(signals);
        if (answer != null) {
            Backlog.offer(channel(), text(SignalsOrder.answer(answer)));
        }
    }

    private void resend(Wanted wanted) {
        SocketPlayback playback = session instanceof SocketListener listener ? listener.playback() : items;
        if (playback != null) {
            playback.resend(wanted);
        }
    }

    private void play(Frame frame) {
        Backlog.offer(channel(), new BinaryWebSocketFrame(Unpooled.wrappedBuffer(Bundle.message(frame))));
    }

    private void sendBeaconIfDue() {
        if (sockets.env.nowNs() >= beaconAtNs) {
            beaconAtNs = sockets.env.nowNs() + BEACON_EVERY_NS;
            Backlog.offer(channel(), text(message("beacon")));
        }
    }

    private void sendOrderedBeacons() {
        Backlog.offer(channel(), text(message("beacon")));
        if (--orderedBeacons > 0) {
            channel().eventLoop().schedule(this::sendOrderedBeacons, BEACON_EVERY_NS, TimeUnit.NANOSECONDS);
        }
    }

    @Override
    void onPong(ByteBuf payload) {
        if (payload.readableBytes() == Long.BYTES) {
            long roundTripNs = sockets.env.nowNs() - payload.readLong();
            sockets.env.post(() -> {
                if (session instanceof SocketListener listener) {
                    listener.onRoundTrip(roundTripNs);
                }
            });
        }
    }

    private void onAnswered() {
        answered = session != null;
        if (session instanceof SocketListener listener) {
            listener.onAnswered();
        }
    }

    private void onText(String text) {
        if (!introduced) {
            introduced = true;
            String shown = opener.credentialIn(text);
            sockets.env.post(() -> {
                credential = shown;
                opener.open(shown, channel(), this);
            });
        } else if (text.equals(ANSWER_NOW)) {
            if (!hurried) {
                hurried = true;
                sockets.env.post(this::onHurried);
            }
        } else if (text.equals(SEND_BEACONS)) {
            boolean isSending = orderedBeacons > 0;
            orderedBeacons = BEACONS_PER_ORDER;
            if (!isSending) {
                sendOrderedBeacons();
            }
        } else if (text.startsWith(MessageOrder.WORD)) {
            onJsonOrder(text.substring(MessageOrder.WORD.length()), MessageOrder::of, this::sendMessage);
        } else if (text.startsWith(SignalsOrder.WORD)) {
            onJsonOrder(text.substring(SignalsOrder.WORD.length()), SignalsOrder::of, this::signal);
        } else if (text.startsWith(ORDER)) {
            String order = text.substring(ORDER.length());
            QualityReport report = QualityOrder.parse(order);
            Wanted wanted = ResendOrder.parse(order);
            Matcher binding = BIND.matcher(order);
            boolean isBinding = binding.matches();
            sockets.env.post(() -> {
                if (report != null && session != null) {
                    Session.Status own = session.status();
                    sockets.voice.local().onReport(own.room(), own.participant(), report);
                } else if (wanted != null) {
                    resend(wanted);
                } else if (items != null && text.equals(TAKE)) {
                    items.seat();
                } else if (session != null && text.equals(LEAVE)) {
                    session.leave();
                } else if (session instanceof SocketListener listener) {
                    listener.onOrder(order);
                } else if (session != null && isBinding) {
                    session.bindTo(Long.parseLong(binding.group(1)));
                }
            });
        } else if (text.length() <= MAX_QUESTION_CHARS) {
            boolean first = question == null;
            question = new Statuses.Question(text, sockets.env.nowNs());
            if (first) {
                sockets.env.post(this::onChanged);
            }
        }
    }

    @Override
    void onSecond(Consumer<Runnable> errands) {
        hurried = false;
        if (!standsBy || ++seconds % STANDBY_STATUS_EVERY_S == 0) {
            boolean silent = wasSilent();
            errands.accept(() -> {
                if (session instanceof Source source) {
                    source.setStalled(silent);
                }
                report(false);
            });
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        sockets.env.post(() -> {
            gone = true;
            if (stay != null) {
                stay.close();
            }
            stopItems();
            sockets.statusQueue.remove(room, this);
            if (session != null) {
                session.close();
            }
        });
    }

    @Override
    public void onOpened(Session opened, String answer) {
        credential = "";
        session = opened;
        Places.keep(channel());
        if (opened instanceof Source source) {
            source.playTo(this::play);
        }
        if (gone) {
            opened.close();
        } else {
            room = opened.status().room();
            if (stay == null && opened.status().speaks()) {
                stay = new SpeakerStay(sockets, room);
                if (opened instanceof Source source && source.hearsTracks()) {
                    stay.playOthersTo(opened.status().participant(), this::play);
                }
            }
            startItems(opened.rtp());
            sockets.statusQueue.add(room, this);
            if (sockets.statusQueue.knowsFloor(room)) {
                onChanged();
            }
        }
    }

    private void startItems(Session.@Nullable Rtp rtp) {
        if (rtp != null && interests != Interests.NONE) {
            Form form = new Form(false, rtp.takes(), interests);
            items = new SocketPlayback(sockets.listeners, channel(), room, form, false, rtp.owner());
            standsBy = !rtp.owner().isEmpty();
            if (standsBy) {
                items.place();
            } else {
                items.seat();
            }
        }
    }

    private void stopItems() {
        if (items != null) {
            items.close();
            items = null;
        }
    }

    @Override
    public void onChanged() {
        report(true);
    }

    @Override
    public void onSurvey() {
        Backlog.offer(channel(), text(message("survey")));
    }

    /** A speaker does not queue, since it may be unable to date its audio until it is answered. */
    private void onHurried() {
        if (session instanceof Source) {
            report(true);
        } else if (session != null) {
            sockets.statusQueue.onAsked(this);
        }
    }

    boolean standsBy() {
        return standsBy;
    }

    void report(boolean isUrgent) {
        Statuses.Question last = question;
        if (session == null || last == null || gone) {
            return;
        }
        if (session.status().mustMove()) { // A capped room's next cell wants a receipt that was signed in the move.
            renewAtNs = Math.min(renewAtNs, askedToRenewNs + RENEW_AGAIN_NS);
        }
        if (sockets.env.nowNs() >= renewAtNs) {
            askedToRenewNs = sockets.env.nowNs();
            renewAtNs = sockets.env.nowNs() + RENEW_AGAIN_NS;
            namedMachines = List.of(); // The status that named them may have been dropped.
            session.renew(this::onRenewed);
        }
        List<String> machines = sockets.otherMachines.urls();
        Session.Status status = session.status();
        if (stay != null) {
            stay.followStage();
        }
        boolean mustMove = status.mustMove() || (stay != null && stay.mustMove());
        byte[] framed = Framing.text(Statuses.write(
                sockets,
                status,
                last,
                mustMove,
                !machines.equals(namedMachines),
                (interests & Interests.MESSAGES) == 0 ? null : session));
        namedMachines = machines;
        SocketListener listener = session instanceof SocketListener each ? each : null;
        standsBy = listener == null ? standsBy : listener.standsBy();
        boolean waits = listener != null && !standsBy && !isUrgent; // audio or a beacon follows soon
        if (listener != null) {
            listener.enclose(waits ? framed : null);
        }
        if (!waits) {
            SocketOutput out = Objects.requireNonNull(output);
            channel().eventLoop().execute(() -> out.write(Pen.ofThisThread(), framed));
        }
        if (listener != null) {
            listener.tend();
        }
    }

    @Override
    public void onEnded(@Nullable Reason reason, int retryMs) {
        boolean hadSession = session != null;
        session = null;
        stopItems();
        String owner = sockets.signposts.ownerOf(credential);
        ObjectNode end = end(
                reason == null ? "connection_lost" : reason.name().toLowerCase(Locale.ROOT),
                retryMs,
                owner != null ? owner : sockets.signposts.elsewhere(credential, reason));
        Backlog.insist(channel(), text(end));
        if (hadSession) {
            closeOnceRead(channel());
        } else {
            channel().close();
        }
    }

    private void onRenewed(byte[] receipt, byte[] pass) {
        renewAtNs = sockets.env.nowNs() + Renewal.intervalMs(receipt) * Timing.MS;
        if (session != null) {
            Backlog.insist(channel(), text(message("receipt").put("receipt", Credential.encode(receipt, pass))));
        }
    }

    Channel channel() {
        return Objects.requireNonNull(channel);
    }

    static ObjectNode end(String reason, int retryMs, @Nullable String elsewhere) {
        return message("end").put("reason", reason).put("retryMs", retryMs).put("elsewhere", elsewhere);
    }

    static ObjectNode message(String type) {
        return JsonNodeFactory.instance.objectNode().put("type", type);
    }

    static TextWebSocketFrame text(ObjectNode message) {
        return new TextWebSocketFrame(message.toString());
    }
}
