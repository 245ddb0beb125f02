package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.speak.Level;
import com.stagecast.relay.protocol.wire.Timing;

/** One voice of a stage in a player: its track, its gain, and whether what is being played of it is talk. */
final class VoiceTrack {
    /** After its gain. */
    private static final int TALKING_LEVEL = 45;

    private static final int TALKS_ON_BLOCKS = Pcm.samplesIn(400 * Timing.MS) / Track.BLOCK;

    final String participant;
    final Track track;
    private int gainDb;
    private int factor = Sum.UNITY;
    private boolean wasSounding;
    private int talkingBlocksLeft;

    VoiceTrack(String participant, Track track) {
        this.participant = participant;
        this.track = track;
    }

    /** Adds its next block, for which it uses the array. Says whether it has begun or ceased to talk. */
    boolean addTo(Sum sum, short[] block, long blockNs, long nowNs) {
        boolean wasTalking = isTalking();
        talkingBlocksLeft = Math.max(0, talkingBlocksLeft - 1);
        boolean sounds = track.read(block, blockNs, nowNs);
        if (sounds) {
            int before = factor;
            if (track.gainDb() != gainDb) {
                gainDb = track.gainDb();
                factor = Sum.factorOf(gainDb);
            }
            sum.add(block, wasSounding ? before : factor, factor);
            talkingBlocksLeft = Level.of(block) - gainDb <= TALKING_LEVEL ? TALKS_ON_BLOCKS : talkingBlocksLeft;
        }
        wasSounding = sounds;
        return isTalking() != wasTalking;
    }

    boolean isTalking() {
        return talkingBlocksLeft > 0;
    }

    void clear() {
        track.clear();
        talkingBlocksLeft = 0;
    }
}
