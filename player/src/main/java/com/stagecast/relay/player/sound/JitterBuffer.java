package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.Voice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes frames as they come, and gives a device sound whenever it asks. The room's own stream and each voice of its stage have a
 * {@link TrackBuffer}, so a voice that is late or lost holds up no other. Safe on any thread.
 */
public final class JitterBuffer {
    /** For the room's stream, and each voice of a full stage. */
    public static final int MOST_DECODERS = 13;

    private final Opus library;
    private final DeviceClock clock = new DeviceClock();
    private final TrackBuffer stream;

    /** The voice whose last frame came longest ago is first. */
    private final List<VoiceChannel> voices = new ArrayList<>();

    private final Sum sum = new Sum();
    private final short[] part = newBlock();
    private volatile FrameUse frameUse = FrameUse.PLAYED;
    private volatile List<String> talking = new ArrayList<>();
    private TrackBuffer newest;

    public JitterBuffer() {
        this(new Concentus());
    }

    public JitterBuffer(Opus library) {
        this.library = library;
        stream = new TrackBuffer(library, clock);
        newest = stream;
    }

    /** Room for the 10 ms that {@link #read} gives. */
    public static short[] newBlock() {
        return new short[TrackBuffer.BLOCK * Pcm.CHANNELS];
    }

    /** Takes a listener's next frame. */
    public synchronized void offer(Frame frame, long nowNs) {
        offer(stream, frame, null, nowNs);
    }

    /** Takes the next frame of one voice. */
    public synchronized void offer(Voice voice, Frame frame, long nowNs) {
        VoiceChannel channel = channelOf(frame.grant());
        channel.name = voice.participant().isEmpty() ? channel.name : voice.participant();
        offer(channel.track, frame, voice, nowNs);
    }

    public synchronized void read(short[] block, long nowNs) {
        if (clock.hasStoodStill(nowNs)) {
            stream.dropSound();
            voices.forEach(voice -> voice.track.dropSound());
        }
        long blockNs = clock.startOf(TrackBuffer.BLOCK, nowNs);
        if (stream.read(part, blockNs, nowNs)) {
            sum.add(part, Sum.UNITY, Sum.UNITY);
        }
        boolean hasChanged = false;
        for (VoiceChannel voice : voices) {
            hasChanged |= voice.addTo(sum, part, blockNs, nowNs);
        }
        sum.takeInto(block);
        if (hasChanged) {
            noteTalking();
        }
    }

    /** The times that it is given jump ahead by this much, and the sound in between is left out. */
    synchronized void skip(long ns) {
        long blockNs = clock.skip(ns);
        stream.skipTo(blockNs);
        voices.forEach(voice -> voice.track.skipTo(blockNs));
    }

    /** As {@link TrackBuffer#playedAtNs}, on the sender's own track, or for the backend on that of the newest frame. */
    synchronized long playedAtNs(MessageSender sender, long captureNs, long transitNs) {
        TrackBuffer track = sender.isBackend() ? newest : stream;
        for (int i = 0; i < voices.size() && !sender.isBackend() && !newest.equals(stream); i++) {
            track = voices.get(i).name.equals(sender.participant()) ? voices.get(i).track : track;
        }
        long playedNs = track.playedAtNs(captureNs, transitNs);
        return playedNs == TrackBuffer.NOT_YET ? playedNs : playedNs + clock.lagNs();
    }

    /** The voices that are talking in the block that was read last, by name. It is the same list until that changes. */
    public List<String> talking() {
        return talking;
    }

    /** Drops all that has not been played, and what it has learnt of the link. */
    public synchronized void clear() {
        stream.clear();
        voices.forEach(VoiceChannel::clear);
        noteTalking();
    }

    /** For the listener's events. */
    public FrameUse frameUse() {
        return frameUse;
    }

    /** Voices that talk at once each count, and the delay is that of the one whose frame came last. */
    public synchronized SoundStats stats() {
        SoundStats all = stream.stats();
        for (VoiceChannel voice : voices) {
            SoundStats its = voice.track.stats();
            all = new SoundStats(
                    all.playedNs() + its.playedNs(),
                    all.recoveredNs() + its.recoveredNs(),
                    all.concealedNs() + its.concealedNs(),
                    voice.track.equals(newest) ? its.delayNs() : all.delayNs());
        }
        return all;
    }

    private void offer(TrackBuffer track, Frame frame, @Nullable Voice voice, long nowNs) {
        track.offer(frame, voice, nowNs);
        frameUse = track.hasFec() ? FrameUse.PLAYED_WITH_FEC : FrameUse.PLAYED;
        newest = track;
    }

    /** Once there are as many as a stage can hold, a new voice takes the track that has been unused for longest. */
    private VoiceChannel channelOf(long grant) {
        int at = voices.size() - 1;
        while (at >= 0 && voices.get(at).grant != grant) {
            at--;
        }
        VoiceChannel voice;
        if (at >= 0) {
            voice = voices.remove(at);
        } else if (voices.size() < MOST_DECODERS - 1) {
            voice = new VoiceChannel(grant, new TrackBuffer(library, clock));
        } else {
            TrackBuffer unused = voices.remove(0).track;
            unused.clear();
            voice = new VoiceChannel(grant, unused);
            noteTalking();
        }
        voices.add(voice);
        return voice;
    }

    private void noteTalking() {
        List<String> names = new ArrayList<>();
        for (VoiceChannel voice : voices) {
            if (!voice.talker().isEmpty() && !names.contains(voice.talker())) {
                names.add(voice.talker());
            }
        }
        names.sort(null);
        talking = names.equals(talking) ? talking : Collections.unmodifiableList(names);
    }
}
