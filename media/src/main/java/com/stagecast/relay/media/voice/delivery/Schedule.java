package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.Tempo;
import com.stagecast.relay.protocol.listen.FramePacker;
import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Decides which of a room's frames each {@link Wave} is sent, and when, whatever its transport. It bundles, staggers and
 * sheds. Every send promises when the next will come, and a beacon keeps the promise if no frame does. So a listener can
 * tell a silent speaker from a silent server.
 */
public final class Schedule implements Wave.Conductor {
    /** How late a frame may come from upstream before its bundle, or a beacon, goes without it. */
    public static final long GRACE_NS = 15 * Timing.MS;

    public static final long LULL_BEACON_NS = 160 * Timing.MS;

    /** After this much silence, beacons slow down. */
    private static final long LULL_AFTER_NS = 100 * Timing.MS;

    public final Backlog backlog = new Backlog();

    /** The tempo of native listeners. No transport is promised a beacon sooner. */
    final Tempo datagrams;

    private final WaveQueue queue;
    private final Wards wards;
    private final Stagger stagger;
    private final List<Wave> playing = new ArrayList<>();
    private long frameNs = Pace.USUAL_FRAME_NS;
    private int framesAsOne = 1;

    /** How many tracks are being sent at once, or 1. */
    private int voices = 1;

    private int frameBytes;
    private long frameDueNs;
    private long heldNs;
    private long ageNs;
    private boolean feedAlive;

    Schedule(WaveQueue queue, Wards wards, Tempo datagrams, Random random) {
        this.queue = queue;
        this.wards = wards;
        this.datagrams = datagrams;
        stagger = new Stagger(random);
    }

    public boolean isFeedAlive() {
        return feedAlive;
    }

    public boolean playsToAnybody() {
        return !playing.isEmpty();
    }

    /** How old the room's last frame was when it came. */
    public long ageNs() {
        return ageNs;
    }

    @Override
    public void start(Wave wave, long sinceNs, long nowNs) {
        if (!wave.plays) {
            wave.plays = true;
            wave.startedNs = nowNs;
            wave.askedInVain = 0;
            wave.next = backlog.firstSince(sinceNs);
            wave.dueNs = nowNs + promiseNs(wave, nowNs);
            playing.add(wave);
            queue.enqueueFirst(wave, nowNs);
        }
    }

    @Override
    public void stop(Wave wave) {
        wave.plays = false;
        playing.remove(wave);
    }

    /** It plays from this index of the backlog, unless it stands by for a server that is present. */
    void add(Wave wave, long next, long nowNs) {
        wave.next = next;
        wave.dueNs = nowNs + promiseNs(wave, nowNs);
        wave.plays = true;
        if (wave.standsBy()) {
            wards.add(wave);
        }
        if (wave.plays) {
            playing.add(wave);
        }
    }

    void remove(Wave wave) {
        playing.remove(wave);
        wards.remove(wave);
    }

    void onFrame(FrameBuffer frame, long nowNs) {
        framesAsOne = Pace.framesAsOne(frame.durationUs());
        frameNs = Math.max(frame.durationUs() * 1000L, Pace.USUAL_FRAME_NS / framesAsOne);
        frameDueNs = nowNs + frameNs;
        ageNs = nowNs - frame.captureNs();
        feedAlive = true;
        backlog.add(frame, nowNs);
        voices =
                Track.is(frame.grant()) ? Math.max(1, backlog.streamsFrom(backlog.firstSince(nowNs - 2 * frameNs))) : 1;
        frameBytes += (frame.payloadBytes() + FramePacker.USUAL_HEADER_BYTES - frameBytes) / 4;
        boolean hasTime = hasTimeToSpare(nowNs);
        for (int i = 0; i < playing.size(); i++) {
            Wave wave = playing.get(i);
            if (hasFullBundle(wave, nowNs)) {
                queue.enqueue(wave, nowNs);
            } else if (backlog.end() > wave.next) {
                wave.dueNs = Math.min(wave.dueNs, nowNs + holdNs(wave.tempo()));
            }
        }
        int bundle = bundle(datagrams);
        if (hasTime && bundle > 1) {
            for (Wave early; (early = stagger.early(playing, backlog.end(), bundle)) != null; ) {
                queue.enqueue(early, nowNs);
            }
        }
    }

    /** Whether waves may be sent before their bundles are full. */
    boolean hasTimeToSpare(long nowNs) {
        return queue.longestWaitNs(nowNs) < Pace.USUAL_FRAME_NS && !datagrams.sheds();
    }

    /** Sends what waits for its bundle to fill. */
    void endBundles(long nowNs) {
        for (Wave wave : playing) {
            if (wave.next < backlog.end()) {
                queue.enqueue(wave, nowNs);
            }
        }
    }

    /** Frames are waiting behind a hole, so this is no silence. */
    void onFramesHeld(long nowNs) {
        heldNs = nowNs;
    }

    /** Queues the waves whose promise falls due, and returns when to call again. */
    long onTick(boolean isFeedAlive, long nowNs) {
        boolean news = isFeedAlive != feedAlive;
        feedAlive = isFeedAlive;
        backlog.expire(nowNs);
        long dueNs = nowNs + promiseNs(datagrams, nowNs);
        for (int i = 0; i < playing.size(); i++) {
            Wave wave = playing.get(i);
            if (wave.dueNs <= nowNs || news) {
                queue.enqueue(wave, nowNs);
            } else {
                dueNs = Math.min(dueNs, wave.dueNs);
            }
        }
        return dueNs;
    }

    @Override
    public void send(Wave wave, long nowNs) {
        if (!wave.plays) {
            return;
        } else if (wave.size() == 0) {
            wave.next = backlog.end();
            wave.dueNs = Long.MAX_VALUE;
            return;
        }
        backlog.expire(nowNs);
        Tempo tempo = wave.tempo();
        long owed = Math.clamp(wave.next, backlog.start(), backlog.end());
        // A wave that has waited takes all that has piled up. Sending the rest apart would double a late server's work.
        long end = keepsCuts(wave) && nowNs < wave.dueNs ? lastCut(wave, nowNs) : backlog.end();
        long promiseNs = promiseNs(wave, nowNs);
        wave.dueNs = nowNs + promiseNs;
        // One that is late starts afresh from its newest bundle, so waves that have bunched together come apart.
        // Unless bytes are short too, that bundle is as large as can be, since it costs no more.
        long newest = leftOut(tempo) > 0
                ? bundle(tempo)
                : Math.clamp(tempo.mostFrames(frameNs, frameBytes), 1, Sequencer.MAX_WAITING);
        long most = Pace.isLate(nowNs - wave.queuedNs) ? newest : kept(tempo);
        long from = tempo.sheds() ? Math.max(owed, end - most) : owed;
        long next = wave.send(from, end, from <= owed && !wave.skips, promiseNs, nowNs);
        if (next > from) {
            advance(wave, next, from - owed, next - from);
        }
        review(wave, nowNs);
    }

    @Override
    public void review(Wave wave, long nowNs) {
        long owed = Math.max(wave.next, backlog.start());
        if (!wave.plays || owed >= backlog.end()) {
            return;
        } else if (hasFullBundle(wave, nowNs)) {
            queue.enqueue(wave, Math.max(wave.queuedNs, backlog.addedNs(owed)));
        } else { // A bundle that is not full would make a late server later.
            wave.dueNs = Math.min(wave.dueNs, backlog.addedNs(owed) + holdNs(wave.tempo()));
        }
    }

    /** How many frames to wait for. Long ones are held no longer than usual ones, and large ones only while they fit. */
    public int bundle(Tempo tempo) {
        long longestNs = Math.max(Pace.USUAL_FRAMES, tempo.kept()) * Pace.USUAL_FRAME_NS;
        return Math.clamp(
                Math.min(longestNs / frameNs * voicesIn(tempo), tempo.mostFrames(frameNs, frameBytes)), 1, kept(tempo));
    }

    long holdNs(Tempo tempo) {
        int bundle = bundle(tempo);
        return bundle == 1 ? 0 : (bundle - 1) / voicesIn(tempo) * frameNs + GRACE_NS;
    }

    /** How many frames come in the time of a usual one: see {@link Pace#framesAsOne}. */
    int framesAsOne() {
        return framesAsOne * voices;
    }

    /** A server that bundles does so by time, so that several voices cost it no more datagrams than one. Otherwise no voice waits for another. */
    private int voicesIn(Tempo tempo) {
        return voices > 1 && tempo.equals(datagrams) && tempo.cycle() > 1 ? voices : 1;
    }

    boolean isLull(long nowNs) {
        return nowNs - Math.max(frameDueNs, heldNs) >= LULL_AFTER_NS;
    }

    private boolean hasFullBundle(Wave wave, long nowNs) {
        return keepsCuts(wave)
                ? lastCut(wave, nowNs) > Math.max(wave.next, backlog.start())
                : backlog.end() - wave.next >= bundle(wave.tempo());
    }

    /** Shedding cuts by count. */
    private static boolean keepsCuts(Wave wave) {
        return wave.hasFixedCuts() && !wave.tempo().sheds();
    }

    /** The end of the whole bundles that the wave is owed. */
    private long lastCut(Wave wave, long nowNs) {
        int bundle = bundle(wave.tempo());
        long cut = backlog.end();
        while (cut > Math.max(wave.next, backlog.start()) && !wave.endsBundle(backlog.get(cut - 1), bundle, nowNs)) {
            cut--;
        }
        return cut;
    }

    /** Moves a wave past what it was sent, and past the frames that are shed after a whole run. */
    private void advance(Wave wave, long next, long skipped, long sent) {
        Tempo tempo = wave.tempo();
        wave.run = tempo.sheds() ? wave.run + (int) sent : 0;
        int shed = wave.run >= kept(tempo) ? leftOut(tempo) : 0;
        wave.skips = shed > 0;
        wave.run = wave.skips ? 0 : wave.run;
        wave.next = next + shed;
        (queue.pace.isCongested() ? queue.thinned : queue.skipped).add((Math.max(0, skipped) + shed) * wave.size());
    }

    /** How many of this room's frames are sent in a row, before some may be {@link #leftOut}. */
    private int kept(Tempo tempo) {
        return tempo.kept() * framesAsOne * voicesIn(tempo);
    }

    private int leftOut(Tempo tempo) {
        return (tempo.cycle() - tempo.kept()) * framesAsOne * voicesIn(tempo);
    }

    private long promiseNs(Wave wave, long nowNs) {
        return Math.max(wave.patienceNs(), promiseNs(wave.tempo(), nowNs));
    }

    private long promiseNs(Tempo tempo, long nowNs) {
        return isLull(nowNs)
                ? LULL_BEACON_NS
                : Math.max(Pace.USUAL_FRAME_NS, Math.ceilDiv(bundle(tempo) + leftOut(tempo), voicesIn(tempo)) * frameNs)
                        + GRACE_NS;
    }
}
