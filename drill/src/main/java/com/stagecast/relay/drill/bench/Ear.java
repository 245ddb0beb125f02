package com.stagecast.relay.drill.bench;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.Seating;
import java.nio.ByteBuffer;

/** Checks every frame that one listener plays. */
final class Ear implements ListenerEvents {
    private final Tally tally;
    private final int room;
    private boolean onMeasuredServer;
    private int lastNumber = -1;
    private int played;

    Ear(Tally tally, int room) {
        this.tally = tally;
        this.room = room;
    }

    int played() {
        return played;
    }

    @Override
    public void onSeated(Seating seating) {
        onMeasuredServer = seating.server().equals(Testbed.SERVER);
    }

    @Override
    public void onFrame(Frame frame) {
        check(ByteBuffer.wrap(frame.payload()));
    }

    /** A peer's listener is seated on the server that it calls, whereas the SDK says where it was seated. */
    void onCalling(boolean measuredServer) {
        onMeasuredServer = measuredServer;
    }

    void onPayload(byte[] payload) {
        check(ByteBuffer.wrap(payload));
    }

    private void check(ByteBuffer payload) {
        if (!Payload.isIntact(payload, room) || Payload.number(payload) <= lastNumber) {
            tally.wrong++;
            return;
        }
        tally.hearing += lastNumber < 0 ? 1 : 0;
        lastNumber = Payload.number(payload);
        if (tally.isInWindow(Payload.dueNs(payload))) {
            played++;
            if (onMeasuredServer) {
                tally.record(System.nanoTime() - Payload.dueNs(payload));
            }
        }
    }
}
