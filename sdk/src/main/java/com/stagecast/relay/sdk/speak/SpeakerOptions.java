package com.stagecast.relay.sdk.speak;

/**
 * How a speaker relates to other connections of the same participant.
 *
 * @param source 0 for an application of its own. Connections that give the same other number are twins: they carry the
 *     same frames under the same counts, and listeners hear each frame once
 * @param yields whether to wait while another source of this participant is alive, and take over when it dies. Otherwise
 *     the newest source replaces the others
 * @param firstCount the count of the first frame
 */
public record SpeakerOptions(long source, boolean yields, long firstCount) {
    public static final SpeakerOptions DEFAULT = new SpeakerOptions(0, false, 0);

    public SpeakerOptions(long source, boolean yields) {
        this(source, yields, 0);
    }

    /** Starts counting just short of 2^32, to show that nothing on the way keeps fewer bits than it should. */
    public static SpeakerOptions startingNearWrap() {
        return new SpeakerOptions(0, false, (1L << 32) - 100);
    }
}
