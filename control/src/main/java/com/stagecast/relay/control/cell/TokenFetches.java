package com.stagecast.relay.control.cell;

import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** Fetches pieces of tokens from voice servers. The registry asks again for one that is lost, so this has no timers. */
final class TokenFetches {
    /** Many times what the registry asks for at once. */
    private static final int MAX_WAITING = 256;

    private final Env env;
    private final SequencedMap<Long, Consumer<byte[]>> waiting = new LinkedHashMap<>();

    TokenFetches(Env env) {
        this.env = env;
    }

    void ask(Link server, Seat.At seat, int from, Consumer<byte[]> done) {
        long nonce = env.random().nextLong();
        waiting.put(nonce, done);
        if (waiting.size() > MAX_WAITING) {
            waiting.pollFirstEntry();
        }
        server.send(new DirectoryMessage.TokenWanted(nonce, seat, from).write(new Writer()));
    }

    void onPiece(DirectoryMessage.TokenPiece piece) {
        Consumer<byte[]> done = waiting.remove(piece.nonce());
        if (done != null) {
            done.accept(piece.bytes());
        }
    }
}
