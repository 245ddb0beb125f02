package com.stagecast.relay.drill.rig.sim;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of a TCP connection between two {@link SimLoop}s. It takes no time, loses nothing and never fills. */
@SuppressWarnings("FutureReturnValueIgnored") // nothing here can fail
final class SimSocket extends AbstractChannel {
    private static final SocketAddress NOWHERE = new InetSocketAddress(0);

    /** A process that is killed releases nothing, and that is no leak. */
    private static final ByteBufAllocator BUFFERS = new UnpooledByteBufAllocator(false, true);

    private final ChannelConfig config = new DefaultChannelConfig(this).setAllocator(BUFFERS);
    private @Nullable SimSocket peer;
    private boolean isOpen = true;

    SimSocket(SimLoop loop) {
        super(null);
        loop.register(this);
    }

    void connectTo(SimSocket other) {
        peer = other;
        other.peer = this;
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer written) {
        List<Object> messages = new ArrayList<>();
        for (Object message = written.current(); message != null; message = written.current()) {
            messages.add(ReferenceCountUtil.retain(message));
            written.remove();
        }
        SimSocket reader = peer;
        if (reader != null) {
            reader.eventLoop().execute(() -> reader.read(messages));
        }
    }

    private void read(List<Object> messages) {
        if (isOpen) {
            messages.forEach(pipeline()::fireChannelRead);
            pipeline().fireChannelReadComplete();
        }
    }

    @Override
    protected void doClose() {
        isOpen = false;
        if (peer != null) {
            peer.close();
        }
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                throw new UnsupportedOperationException();
            }
        };
    }

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return true;
    }

    @Override
    protected SocketAddress localAddress0() {
        return NOWHERE;
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return NOWHERE;
    }

    @Override
    protected void doBind(SocketAddress local) {}

    @Override
    protected void doDisconnect() {}

    @Override
    protected void doBeginRead() {}

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public boolean isActive() {
        return isOpen;
    }

    @Override
    public ChannelMetadata metadata() {
        return new ChannelMetadata(false);
    }
}
