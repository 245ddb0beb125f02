package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * A room's audio for those who take {@link Track}s. It merges the lanes of each voice by itself, so that no voice waits for another, and
 * sends the loudest in the order in which they come. A lone holder's frames go the same way, and a stage's mix does not.
 */
final class Tracks {
    /** Outlasts every frame in flight, so a voice that is met afresh cannot repeat or reorder one. */
    private static final long FORGET_AFTER_NS = 2 * Timing.SECOND;

    /** A gap in a voice's frames after which they name it again. */
    private static final long PAUSE_NS = 150 * Timing.MS;

    private static final int TALKING_DB = -45;
    private static final long TALKS_ON_NS = 400 * Timing.MS;

    final Outlet outlet;

    private final Counters counters;
    private final Counter leftOut;
    private final List<Voice> voices = new ArrayList<>();
    private final Loudest loudest = new Loudest();
    private final Reader in = new Reader(new byte[0]);
    private final Writer payload = new Writer();
    private final FrameBuffer out = new FrameBuffer();

    /** The newest grants of the floor that tracks and lone holders have been heard under. Each fences the other's earlier ones. */
    private long stageGrant;

    private long loneGrant;

    private final class Voice {
        final long grant;
        final MergedStream stream = new MergedStream(counters, (frame, nowNs) -> passOn(this, frame, nowNs));
        final Loudest.Meter meter = new Loudest.Meter();
        String participant = "";
        long cameNs;
        long sentNs;
        long talksUntilNs;
        int sentSincePause;
        boolean wasLeftOut;

        Voice(long grant) {
            this.grant = grant;
        }
    }

    Tracks(Outlet outlet, Counters counters) {
        this.outlet = outlet;
        this.counters = counters;
        leftOut = counters.get("track_frames_left_out_total");
    }

    /** The stream to which a track's frame is to be offered. */
    MergedStream streamOf(long grant, long nowNs) {
        Voice found = null;
        for (int i = 0; i < voices.size() && found == null; i++) {
            found = voices.get(i).grant == grant ? voices.get(i) : null;
        }
        if (found == null) {
            found = new Voice(grant);
            voices.add(found);
        }
        found.cameNs = nowNs;
        return found.stream;
    }

    /** Takes a merged frame of the room's own stream, unless that is known to be a mix. */
    void onLoneFrame(FrameBuffer frame, long nowNs) {
        if (frame.grant() > stageGrant) {
            loneGrant = frame.grant();
            outlet.onFrame(frame, nowNs);
        }
    }

    /** Passes on the frames whose turn has come, and returns when the next is due. */
    long release(boolean isOutage, long nowNs) {
        long dueNs = Long.MAX_VALUE;
        for (int i = voices.size() - 1; i >= 0; i--) {
            MergedStream stream = voices.get(i).stream;
            stream.release(nowNs);
            if (isOutage) {
                stream.merge.onOutage();
            }
            dueNs = Math.min(dueNs, stream.dueNs());
            if (nowNs - voices.get(i).cameNs >= FORGET_AFTER_NS) {
                voices.remove(i);
            }
        }
        if (dueNs != Long.MAX_VALUE) {
            outlet.onFramesHeld(nowNs);
        }
        return dueNs;
    }

    List<String> talking(long nowNs) {
        return voices.stream()
                .filter(voice -> nowNs < voice.talksUntilNs)
                .map(voice -> voice.participant)
                .distinct()
                .toList();
    }

    private void passOn(Voice voice, FrameBuffer frame, long nowNs) {
        frame.readPayload(in);
        long floorGrant = in.varint();
        int gainDb = (byte) in.u8();
        int level = in.u8();
        int nameAt = in.position();
        int nameBytes = in.count();
        int packetAt = in.skip(nameBytes) + nameBytes;
        if (floorGrant < loneGrant) {
            counters.dropped("fenced").increment();
            return;
        }
        stageGrant = Math.max(stageGrant, floorGrant);
        boolean isMuted = in.remaining() == 0;
        boolean hasLevel = level != Track.NO_LEVEL;
        int db = Track.dbfs(level) + gainDb;
        if (isMuted || (hasLevel && !loudest.admits(voice.meter, db, frame.durationUs() * 1000L, nowNs))) {
            voice.wasLeftOut = true;
            leftOut.increment();
            return;
        }
        if (voice.participant.isEmpty()) {
            voice.participant = new String(in.array(), packetAt - nameBytes, nameBytes, StandardCharsets.UTF_8);
        }
        if (!hasLevel || db > TALKING_DB) {
            voice.talksUntilNs = nowNs + TALKS_ON_NS;
        }
        if (voice.wasLeftOut || nowNs - voice.sentNs > PAUSE_NS) {
            voice.sentSincePause = 0;
        }
        out.set(frame);
        int sent = voice.sentSincePause++;
        if (sent >= Track.NAMED_AT_START && sent % Track.NAMED_EVERY != 0) {
            payload.clear().raw(in.array(), 0, nameAt).u8(0).raw(in.array(), packetAt, in.remaining());
            out.setPayload(payload.array(), 0, payload.length());
        }
        if (voice.wasLeftOut) {
            out.startTake();
        }
        voice.wasLeftOut = false;
        voice.sentNs = nowNs;
        outlet.onFrame(out, nowNs);
    }
}
