package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Voice;

/** One voice of a stage in a player: its track, its gain, and whether what is being played of it is talk. */
final class VoiceChannel {
    /** After its gain. */
    private static final int TALKING_DBFS = -45;

    private static final int TALKS_ON_BLOCKS = Pcm.samplesIn(400 * Timing.MS) / TrackBuffer.BLOCK;

    final long grant;
    final TrackBuffer track;

    /** Its participant, as soon as any frame has said. */
    String name = "";

    private String participant = "";
    private int factor;
    private boolean wasSounding;
    private int talkingBlocksLeft;

    VoiceChannel(long grant, TrackBuffer track) {
        this.grant = grant;
        this.track = track;
    }

    /**
     * Adds its next block, for which it uses the array. The listener's own voice is decoded only to tell whether it is talking.
     * Says whether {@link #talker} has changed.
     */
    boolean addTo(Sum sum, short[] block, long blockNs, long nowNs) {
        String before = talker();
        talkingBlocksLeft = Math.max(0, talkingBlocksLeft - 1);
        Voice voice = track.read(block, blockNs, nowNs) ? track.voice() : null;
        if (voice != null) {
            int next = voice.mayBeOwn() ? 0 : Sum.factorOf(voice.gainDb());
            sum.add(block, wasSounding ? factor : next, next);
            factor = next;
            if (Loudness.dbfs(block) + voice.gainDb() >= TALKING_DBFS) {
                participant = voice.participant();
                talkingBlocksLeft = TALKS_ON_BLOCKS;
            }
        }
        wasSounding = voice != null;
        return !talker().equals(before);
    }

    /** Its participant while it is talking, and otherwise empty. */
    String talker() {
        return talkingBlocksLeft > 0 ? participant : "";
    }

    void clear() {
        track.clear();
        talkingBlocksLeft = 0;
    }
}
