package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.FrameUse;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes frames as they come, and gives a device sound whenever it asks. The room's own stream and each voice of its stage have a
 * {@link Track}, so a voice that is late or lost holds up no other. Safe on any thread.
 */
public final class JitterBuffer {
    /** For the room's stream, and each voice of a full stage. */
    public static final int MOST_DECODERS = 13;

    private final Opus library;
    private final DeviceClock clock = new DeviceClock();
    private final Track stream;

    /** The voice whose last frame came longest ago is first. */
    private final List<VoiceTrack> voices = new ArrayList<>();

    private final Sum sum = new Sum();
    private final short[] part = newBlock();
    private volatile FrameUse frameUse = FrameUse.PLAYED;
    private volatile List<String> talking = new ArrayList<>();
    private Track newest;

    public JitterBuffer() {
        this(new Concentus());
    }

    public JitterBuffer(Opus library) {
        this.library = library;
        stream = new Track(library, clock);
        newest = stream;
    }

    /** Room for the 10 ms that {@link #read} gives. */
    public static short[] newBlock() {
        return new short[Track.BLOCK * Pcm.CHANNELS];
    }

    /** Takes a listener's next frame. */
    public synchronized void offer(Frame frame, long nowNs) {
        offer(stream, frame, 0, nowNs);
    }

    /** Takes the next frame of one voice. */
    public synchronized void offer(String participant, int gainDb, Frame frame, long nowNs) {
        offer(voiceOf(participant).track, frame, gainDb, nowNs);
    }

    public synchronized void read(short[] block, long nowNs) {
        if (clock.hasStoodStill(nowNs)) {
            stream.dropSound();
            voices.forEach(voice -> voice.track.dropSound());
        }
        long blockNs = clock.startOf(Track.BLOCK, nowNs);
        if (stream.read(part, blockNs, nowNs)) {
            sum.add(part, Sum.UNITY, Sum.UNITY);
        }
        boolean hasChanged = false;
        for (VoiceTrack voice : voices) {
            hasChanged |= voice.addTo(sum, part, blockNs, nowNs);
        }
        sum.takeInto(block);
        if (hasChanged) {
            noteTalking();
        }
    }

    /** The voices that are talking in the block that was read last, by name. It is the same list until that changes. */
    public List<String> talking() {
        return talking;
    }

    /** Drops all that has not been played, and what it has learnt of the link. */
    public synchronized void clear() {
        stream.clear();
        voices.forEach(VoiceTrack::clear);
        noteTalking();
    }

    /** For the listener's events. */
    public FrameUse frameUse() {
        return frameUse;
    }

    /** Voices that talk at once each count, and the delay is that of the one whose frame came last. */
    public synchronized SoundStats stats() {
        SoundStats all = stream.stats();
        for (VoiceTrack voice : voices) {
            SoundStats its = voice.track.stats();
            all = new SoundStats(
                    all.playedNs() + its.playedNs(),
                    all.recoveredNs() + its.recoveredNs(),
                    all.concealedNs() + its.concealedNs(),
                    voice.track.equals(newest) ? its.delayNs() : all.delayNs());
        }
        return all;
    }

    private void offer(Track track, Frame frame, int gainDb, long nowNs) {
        track.offer(frame, gainDb, nowNs);
        frameUse = track.hasFec() ? FrameUse.PLAYED_WITH_FEC : FrameUse.PLAYED;
        newest = track;
    }

    /** Once there are as many as a stage can hold, a new voice takes the track that has been unused for longest. */
    private VoiceTrack voiceOf(String participant) {
        int at = voices.size() - 1;
        while (at >= 0 && !voices.get(at).participant.equals(participant)) {
            at--;
        }
        VoiceTrack voice;
        if (at >= 0) {
            voice = voices.remove(at);
        } else if (voices.size() < MOST_DECODERS - 1) {
            voice = new VoiceTrack(participant, new Track(library, clock));
        } else {
            Track unused = voices.remove(0).track;
            unused.clear();
            voice = new VoiceTrack(participant, unused);
            noteTalking();
        }
        voices.add(voice);
        return voice;
    }

    private void noteTalking() {
        List<String> names = new ArrayList<>();
        for (VoiceTrack voice : voices) {
            if (voice.isTalking()) {
                names.add(voice.participant);
            }
        }
        names.sort(null);
        talking = names.equals(talking) ? talking : names;
    }
}
