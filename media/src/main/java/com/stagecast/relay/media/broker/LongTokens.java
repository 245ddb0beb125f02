package com.stagecast.relay.media.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.function.Consumer;

/** Hellos whose token is still to come, in pieces. Nobody has vouched for them, so the oldest makes way for a new one. */
final class LongTokens {
    private static final int MAX_WAITING = 256;

    private final Env env;
    private final Long2ObjectLinkedOpenHashMap<Partial> bySession = new Long2ObjectLinkedOpenHashMap<>();
    private final Writer out = new Writer();

    private record Partial(
            Session session,
            SpeakMessage.Hello hello,
            byte[] token,
            BitSet missing,
            Consumer<SpeakMessage.Hello> whole) {}

    LongTokens(Env env) {
        this.env = env;
    }

    /** The token must be no longer than {@link SpeakMessage#MAX_TOKEN_BYTES}. */
    void await(Session session, SpeakMessage.Hello hello, Consumer<SpeakMessage.Hello> whole) {
        BitSet missing = new BitSet();
        missing.set(0, Math.ceilDiv(hello.tokenBytes(), SpeakMessage.TOKEN_PIECE_BYTES));
        bySession.putIfAbsent(session.id(), new Partial(session, hello, new byte[hello.tokenBytes()], missing, whole));
        if (bySession.size() > MAX_WAITING) {
            bySession.removeFirst();
        }
        ask(session.id());
    }

    /** For each repeat of the hello as well. */
    void ask(long session) {
        Partial partial = bySession.get(session);
        if (partial != null) {
            partial.session().send(env, SpeakMessage.TOKEN.start(out));
        }
    }

    /** Takes a sealed datagram, and says whether it was for a hello that waits here. */
    boolean onDatagram(long session, Reader datagram) {
        Partial partial = bySession.get(session);
        Reader in = partial == null ? null : partial.session().open(datagram);
        if (partial == null || in == null || in.choice(SpeakMessage.values()) != SpeakMessage.TOKEN) {
            return false;
        }
        int number = in.u8();
        int from = number * SpeakMessage.TOKEN_PIECE_BYTES;
        byte[] piece = in.bytes();
        if (piece.length != Math.min(SpeakMessage.TOKEN_PIECE_BYTES, partial.token().length - from)) {
            throw new MalformedException("not a piece of this token");
        }
        System.arraycopy(piece, 0, partial.token(), from, piece.length);
        partial.missing().clear(number);
        if (partial.missing().isEmpty()) {
            bySession.remove(session);
            partial.whole().accept(partial.hello().withToken(new String(partial.token(), UTF_8)));
        }
        return true;
    }
}
