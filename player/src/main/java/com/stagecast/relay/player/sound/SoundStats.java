package com.stagecast.relay.player.sound;

import com.stagecast.relay.sdk.listen.SoundFigures;

/**
 * What a player has made of its frames so far. A speaker's pauses count as none of these.
 *
 * @param playedNs sound that was decoded from its own packet
 * @param recoveredNs lost sound that the next packet had a rough copy of
 * @param concealedNs made-up sound and silence, where a frame was lost or late
 * @param delayNs from the last frame's capture until it went to the device, at most
 */
public record SoundStats(long playedNs, long recoveredNs, long concealedNs, long delayNs) implements SoundFigures {
    public static final SoundStats NONE = new SoundStats(0, 0, 0, 0);
}
