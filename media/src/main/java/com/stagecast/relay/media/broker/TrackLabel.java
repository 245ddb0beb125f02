package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Writer;

/** What the catalog says of one voice, with which a broker makes a {@link Track} of that voice's frames. */
record TrackLabel(Stage.Voice voice, long floorGrant) {
    /** Takes a frame as its speaker sent it. A muted voice's frames go on without their sound, so that they leave no hole to wait for. */
    FrameBuffer put(FrameBuffer frame, Writer scratch) {
        int level = (int) Math.min(frame.brokerEpoch(), Track.MAX_LEVEL);
        write(frame, level, voice.participant(), scratch);
        if (scratch.length() > Track.MAX_BYTES) {
            write(frame, level, "", scratch);
        }
        return frame.under(Track.grantOf(voice.id())).setPayload(scratch.array(), 0, scratch.length());
    }

    private void write(FrameBuffer frame, int level, String participant, Writer out) {
        Track.writeHead(out.clear(), floorGrant, voice.gainDb(), level, participant);
        if (!voice.muted()) {
            frame.writePayload(out);
        }
    }
}
