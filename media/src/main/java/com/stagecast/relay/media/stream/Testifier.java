package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Sends {@link Testimony} one hop on. Voice servers get none. */
public final class Testifier implements Testimony {
    private final Env env;
    private final LongFunction<Link[]> neighboursOfRoom;
    private final RoomLists accounts = new RoomLists(StreamMessage.ACCOUNTS);
    private final Writer out = new Writer();

    public Testifier(Env env, LongFunction<Link[]> neighboursOfRoom) {
        this.env = env;
        this.neighboursOfRoom = neighboursOfRoom;
    }

    /** Passes on what a broker of the other lane says. */
    public void relay(Link from, Reader in) {
        read(StreamMessage.read(in), from, in, env.nowNs(), this);
    }

    /** What cannot be dated yet is dropped, since it is all said again. */
    static void read(StreamMessage kind, Link from, Reader in, long nowNs, Testimony hearer) {
        Testimony sink = from.clock().isKnown() ? hearer : IGNORED;
        while (in.remaining() > 0) {
            long room = in.varint();
            switch (kind) {
                case LAST_FRAME -> {
                    FrameBuffer frame = new FrameBuffer().read(in, from.clock(), nowNs);
                    frame.shiftCapture(from.creditNs(), nowNs);
                    sink.onLastFrame(room, frame);
                }
                case HOLDER -> sink.onHolder(room, in.varint(), in.text());
                case ACCOUNTS -> sink.onAccount(room, Account.read(in, from, nowNs));
                default -> throw new MalformedException("not a message for recorders");
            }
        }
    }

    @Override
    public void onLastFrame(long room, FrameBuffer frame) {
        frame.write(StreamMessage.LAST_FRAME.start(out).varint(room));
        toEach(room, link -> link.send(out));
    }

    @Override
    public void onHolder(long room, long grant, String speaker) {
        StreamMessage.HOLDER.start(out).varint(room).varint(grant).text(speaker);
        toEach(room, link -> link.send(out));
    }

    /** It leaves with the next {@link #flush}. */
    @Override
    public void onAccount(long room, Account account) {
        account.write(out.clear(), env.nowNs());
        toEach(room, link -> accounts.add(link, room, out));
    }

    public void flush() {
        accounts.flush();
    }

    private void toEach(long room, Consumer<Link> send) {
        for (Link link : neighboursOfRoom.apply(room)) {
            if (link.role() != Role.VOICE) {
                send.accept(link);
            }
        }
    }
}
