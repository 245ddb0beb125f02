package com.stagecast.relay.server.browser;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One WebSocket of a simulated browser, with the server's clock. It is used, and calls back, on the listener's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // a failure closes the channel, which is reported
final class SocketLine {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Two clocks drift apart by at most one part in this many. */
    private static final int DRIFT = 1000;

    private static final int PLAYER_ASKS_EVERY = 3;

    /** When its last status came, or it was opened. */
    long statusNs;

    /** When audio or a beacon last came. */
    long heardNs;

    /** The server that it was told to try instead, if any. */
    @Nullable
    URI elsewhere;

    private final Env env;
    private final WebListener.Setting setting;
    private final Events events;
    private final Channel channel;
    private final List<JsonNode> undated = new ArrayList<>();
    private long localMinusServerNs = Long.MIN_VALUE / 4;
    private int statuses;
    private int asksEvery = 1;
    private boolean closed;

    interface Events {
        void onAudio(SocketLine from, ByteBuffer message);

        void onText(SocketLine from, JsonNode message);

        /** A message or a manifest, once the server's clock is known. */
        default void onItem(SocketLine from, JsonNode item) {}

        void onEnded(SocketLine from, Cause cause, long retryNs);
    }

    SocketLine(Env env, WebListener.Setting setting, URI server, String path, String credential, Events events) {
        this.env = env;
        this.setting = setting;
        this.events = events;
        statusNs = env.nowNs();
        Inbound inbound = new Inbound(credential);
        channel = setting.stack().openSocket(server, path, inbound);
        channel.closeFuture().addListener(_ -> {
            inbound.passOn(channel); // the read that closed it may have brought the reason
            delayed(channel, () -> env.post(() -> end(Cause.SERVER_LOST, 0)));
        });
    }

    /** The most that can have passed since the server's clock read this. */
    long ageNs(long serverNs) {
        return env.nowNs() - (serverNs + localMinusServerNs - (env.nowNs() - statusNs) / DRIFT);
    }

    void say(String text) {
        if (!closed) {
            delayed(channel, () -> channel.writeAndFlush(new TextWebSocketFrame(text)));
        }
    }

    /** Without a goodbye, the server has to notice the silence. */
    void close(boolean goodbye) {
        closed = true;
        if (goodbye) {
            delayed(channel, channel::close);
        }
    }

    void end(Cause cause, long retryNs) {
        if (!closed) {
            close(true);
            events.onEnded(this, cause, retryNs);
        }
    }

    private void delayed(Channel on, Runnable task) {
        if (setting.delayNs() == 0) {
            task.run();
        } else if (!on.eventLoop().isShuttingDown()) {
            on.eventLoop().schedule(task, setting.delayNs(), TimeUnit.NANOSECONDS);
        }
    }

    private void onRead(List<Object> messages) {
        if (!closed && messages.stream().anyMatch(byte[].class::isInstance)) {
            setting.onPacket().run();
        }
        for (Object message : messages) {
            if (!closed && message instanceof byte[] audio) {
                heardNs = env.nowNs();
                events.onAudio(this, ByteBuffer.wrap(audio));
            } else if (!closed && message instanceof JsonNode text) {
                onText(text);
            }
        }
    }

    private void onText(JsonNode message) {
        switch (message.path("type").asText()) {
            case "beacon" -> heardNs = env.nowNs();
            case "end" -> {
                elsewhere = message.hasNonNull("elsewhere")
                        ? URI.create(message.path("elsewhere").asText())
                        : null;
                String reason = message.path("reason").asText();
                end(
                        reason.equals("connection_lost") ? Cause.SERVER_LOST : WebListener.causeOf(reason),
                        message.path("retryMs").asLong() * Timing.MS);
            }
            case "status" -> {
                long nowNs = env.nowNs();
                long askedNs = message.path("asked").asLong();
                long provedNs = askedNs - (long) (message.path("heardMs").asDouble() * Timing.MS);
                localMinusServerNs =
                        Math.max(localMinusServerNs - (nowNs - statusNs) / DRIFT, provedNs - (nowNs - askedNs) / DRIFT);
                statusNs = nowNs;
                if (statuses++ % asksEvery == 0) {
                    ask();
                }
                events.onText(this, message);
                undated.forEach(item -> events.onItem(this, item));
                undated.clear();
            }
            case "message", "manifest" -> {
                if (statuses == 0) {
                    undated.add(message);
                } else {
                    events.onItem(this, message);
                }
            }
            case "answer" -> {
                asksEvery = PLAYER_ASKS_EVERY;
                events.onText(this, message);
            }
            default -> events.onText(this, message);
        }
    }

    private void ask() {
        say(Long.toString(env.nowNs()));
    }

    /** On the socket's thread. It passes on all that one read brought together. */
    private final class Inbound extends SimpleChannelInboundHandler<WebSocketFrame> {
        private final String credential;
        private List<Object> read = new ArrayList<>();

        Inbound(String credential) {
            this.credential = credential;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
                env.post(() -> {
                    say(credential);
                    ask();
                });
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, WebSocketFrame message) throws IOException {
            byte[] bytes = ByteBufUtil.getBytes(message.content());
            read.add(message instanceof TextWebSocketFrame ? JSON.readTree(bytes) : bytes);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            passOn(context.channel());
        }

        void passOn(Channel from) {
            if (!read.isEmpty()) {
                List<Object> messages = read;
                read = new ArrayList<>();
                delayed(from, () -> env.post(() -> onRead(messages)));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable broken) {
            context.close();
        }
    }
}
