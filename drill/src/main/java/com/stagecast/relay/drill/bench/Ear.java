package com.stagecast.relay.drill.bench;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.Seating;
import java.nio.ByteBuffer;

/** Checks every frame that one listener plays. It counts only those from the server that it is meant to measure. */
final class Ear implements ListenerEvents {
    private final Tally tally;
    private final int room;
    private final String server;
    private boolean onThatServer;
    private int lastNumber = -1;
    private int played;

    Ear(Tally tally, int room, String server) {
        this.tally = tally;
        this.room = room;
        this.server = server;
    }

    int played() {
        return played;
    }

    @Override
    public void onSeated(Seating seating) {
        onThatServer = seating.server().equals(server);
    }

    @Override
    public void onFrame(Frame frame) {
        check(ByteBuffer.wrap(frame.payload()));
    }

    /** For a browser, which is seated on the server that it called. */
    void onPayload(byte[] payload) {
        onThatServer = true;
        check(ByteBuffer.wrap(payload));
    }

    private void check(ByteBuffer payload) {
        if (!Payload.isIntact(payload, room) || Payload.number(payload) <= lastNumber) {
            tally.wrong++;
            return;
        }
        tally.hearing += lastNumber < 0 ? 1 : 0;
        lastNumber = Payload.number(payload);
        if (onThatServer && tally.record(Payload.dueNs(payload), System.nanoTime())) {
            played++;
        }
    }
}
