package com.stagecast.relay.core.catalog;

/**
 * The backend's word that a participant's hand is down if it was raised by this time. Every server has it, so the hand stays down
 * wherever its listener states it again.
 *
 * @param participant or {@link #ALL}
 */
public record LoweredHands(long room, String participant, long atMs) implements Entry {
    public static final String ALL = "";
    /** A hand that no server has confirmed for this long is down. */
    public static final long HAND_LASTS_MS = 60_000;
    /** So the word about one participant can go after this long, which leaves time for a catalog that is behind. */
    public static final long KEPT_MS = 5 * HAND_LASTS_MS;

    public String key() {
        return RemovedParticipant.key(room, participant);
    }
}
