package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.session.Courier;
import com.stagecast.relay.media.voice.load.ThreadPace;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Mailbox;
import java.util.List;

/** A thread that encrypts and sends for some cohorts. Only that thread may use the port. */
public record Transmitter(Env port, Courier courier) {
    /** A few milliseconds, so that a shard's roll calls and native listeners do not wait long behind its cohorts. */
    private static final int COHORTS_PER_TURN = 4;

    /** One for each shard, or the voice server's own thread if it has none. */
    public static List<Transmitter> on(Env voice, Env port, List<Env> portOnShards, ThreadPace pace) {
        return portOnShards.isEmpty()
                ? List.of(new Transmitter(port, new Courier(voice, Runnable::run, pace)))
                : portOnShards.stream()
                        .map(each -> new Transmitter(
                                each, new Courier(voice, Mailbox.to(each, COHORTS_PER_TURN)::send, pace)))
                        .toList();
    }
}
