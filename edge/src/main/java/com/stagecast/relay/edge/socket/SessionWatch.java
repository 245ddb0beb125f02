package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.wire.Datagram;
import io.netty.buffer.ByteBuf;

/** Tells from the types of a tunnel's datagrams, which is all that it can read, that a node has taken its client. */
final class SessionWatch {
    /** A refusal is sealed too, and is repeated when asked for, but not this often. */
    static final int MOST_ANSWERS_TO_A_HELLO = 16;

    private long hellos;
    private long sealedAnswers;
    private boolean proved;

    void onAsked(ByteBuf datagram) {
        if (typeOf(datagram) == Datagram.HELLO) {
            hellos++;
        }
    }

    /** A standby or a speaker gets no audio, and is known by how long it goes on being answered. */
    boolean isFirstProof(ByteBuf answer) {
        if (proved) {
            return false;
        }
        int type = typeOf(answer);
        proved = type == Datagram.AUDIO
                || (type == Datagram.SEALED && ++sealedAnswers > hellos * MOST_ANSWERS_TO_A_HELLO);
        return proved;
    }

    private static int typeOf(ByteBuf datagram) {
        return datagram.isReadable() ? datagram.getByte(datagram.readerIndex()) : 0;
    }
}
