package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.server.config.Table;

/**
 * The messages that each room of a group is sent.
 *
 * @param speakerPerS how many the speaker who is talking sends
 * @param timed the share of a speaker's that name a capture time
 * @param retained the share that go to the sender's retained topic
 */
public record Messaging(double backendPerS, double speakerPerS, Draw bytes, int topics, double timed, double retained) {
    /** What the drill's stamp needs of a message. */
    public static final int MIN_BYTES = 32;

    public static final Messaging NONE = new Messaging(0, 0, Draw.of(200), 1, 0, 0);

    static Messaging read(Table in) {
        return new Messaging(
                in.number("backend_per_s", 0, 1000),
                in.number("speaker_per_s", 0, 50),
                Draw.read(in, "bytes", NONE.bytes, MIN_BYTES, RoomMessage.MAX_DATA_BYTES),
                in.whole("topics", 1, 1, 100),
                in.share("timed"),
                in.share("retained"));
    }

    public boolean isUsed() {
        return backendPerS + speakerPerS > 0;
    }
}
