package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Mailbox;
import com.stagecast.relay.protocol.wire.Timing;

/** Decides which of the clients' datagrams a thread drops unopened, so that its time goes to audio and to those who still wait. */
final class Triage {
    /** By then its client has asked again, or gone elsewhere, and a frame that it asks for is too old. */
    private static final long LONGEST_WAIT_NS = 600 * Timing.MS;

    /** About 20 ms of the hub's time. */
    private static final int MOST_MAIL_TO_HUB = 4096;

    /** An answer costs as much as two datagrams of audio, so an overloaded thread gives requests a ninth of its time. */
    private static final int DATAGRAMS_FOR_A_REQUEST = 16;

    private static final int MOST_SAVED_DATAGRAMS = 256 * DATAGRAMS_FOR_A_REQUEST;

    private final Env env;
    private final Pace pace;
    private final Mailbox toHub;
    private final Counter waitedTooLong;
    private final Counter noTime;
    private long spentDatagrams;

    Triage(Env env, Pace pace, Mailbox toHub) {
        this.env = env;
        this.pace = pace;
        this.toHub = toHub;
        waitedTooLong = env.counters().dropped("waited_too_long");
        noTime = env.counters().dropped("no_time_to_answer");
    }

    /** Whether to open the datagram at hand. */
    boolean takes() {
        if (env.waitedNs() > LONGEST_WAIT_NS) {
            waitedTooLong.increment();
            return false;
        } else if (toHub.size() > MOST_MAIL_TO_HUB || (pace.isOverloaded() && !trySpend())) {
            noTime.increment();
            return false;
        }
        return true;
    }

    private boolean trySpend() {
        long sent = pace.datagramsSent();
        if (spentDatagrams >= sent) {
            return false;
        }
        spentDatagrams = Math.max(spentDatagrams, sent - MOST_SAVED_DATAGRAMS) + DATAGRAMS_FOR_A_REQUEST;
        return true;
    }
}
