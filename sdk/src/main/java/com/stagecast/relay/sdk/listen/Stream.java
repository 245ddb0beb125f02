package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.listen.StuckMark;
import com.stagecast.relay.protocol.wire.Frame;
import org.jspecify.annotations.Nullable;

/** How far the {@link Gate} has got in one order of frames: that of the floor's lone holders and mixes, or that of one voice. */
final class Stream {
    /** The voice's, or 0. */
    final long trackGrant;

    final Sequencer sequencer = new Sequencer();
    final StuckMark stuck = new StuckMark();

    /** The last frame that came too late, and so is not waited for. */
    Mark tooOld = Mark.NONE;

    /** Of the frames that came in time. */
    Mark newest = Mark.NONE;

    /** The newest that had a deadline. */
    Mark cutShort = Mark.NONE;

    /** Named by a datagram with no later frame of this stream, so that none need show it missing. */
    Mark announced = Mark.NONE;

    long announcedUntilNs;

    @Nullable
    Frame last;

    long lastPlayedNs;

    /** The voice's, once a frame has named it. */
    String participant = "";

    Stream(long trackGrant) {
        this.trackGrant = trackGrant;
    }

    boolean isTrack() {
        return trackGrant != 0;
    }

    Mark mark() {
        return sequencer.mark();
    }

    /** The end of what is known to be missing, or null. */
    @Nullable
    Mark missingUpTo(long nowNs) {
        Mark upTo = sequencer.behindLastHole();
        return upTo == null && nowNs < announcedUntilNs && announced.isAfter(mark()) ? announced : upTo;
    }
}
