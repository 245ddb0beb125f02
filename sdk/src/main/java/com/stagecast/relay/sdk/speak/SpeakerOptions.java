package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.Origin;

/**
 * How a speaker relates to other connections of the same participant.
 *
 * @param source 0 for an application of its own. Connections that give the same other number are twins: they carry the
 *     same frames under the same counts, and listeners hear each frame once
 * @param yields whether to wait while another source of this participant is alive, and take over when it dies. Otherwise
 *     the newest source replaces the others
 * @param firstCount the count of the first frame
 * @param grant the only grant under which it speaks, or {@link #ANY_GRANT}, or {@link #NEXT_GRANT}
 */
public record SpeakerOptions(long source, boolean yields, long firstCount, Origin origin, long grant) {
    public static final long ANY_GRANT = 0;

    /** The first grant that the speaker sees its participant hold. */
    public static final long NEXT_GRANT = -1;

    /** For a source that never takes the air, and is there to hear the other voices of a stage. */
    public static final long NO_GRANT = -2;

    /** The same for one that hears them in another way, so that the relay need make it no mix. */
    public static final long NO_GRANT_NOR_MIX = -3;

    public static final SpeakerOptions MONITOR = new SpeakerOptions(0, true, 0, Origin.DIRECT, NO_GRANT);
    public static final SpeakerOptions MESSENGER = new SpeakerOptions(0, true, 0, Origin.DIRECT, NO_GRANT_NOR_MIX);
    public static final SpeakerOptions DEFAULT = new SpeakerOptions(0, false);

    public SpeakerOptions(long source, boolean yields) {
        this(source, yields, 0, Origin.DIRECT, ANY_GRANT);
    }

    /** Starts counting just short of 2^32, to show that nothing on the way keeps fewer bits than it should. */
    public static SpeakerOptions startingNearWrap() {
        return new SpeakerOptions(0, false, (1L << 32) - 100, Origin.DIRECT, ANY_GRANT);
    }
}
