package com.stagecast.relay.drill.record;

/**
 * A time in which a listener heard nothing, with no stamp at one end to say how much of it was silence. The judge
 * works that out from the room's script and from when its floor was changing hands.
 *
 * @param event the event that made it wait, by its place in the scenario, or -1
 * @param speechNs how much of it the script has as speech
 * @param unseatedNs how much of it passed before the listener had a seat, which no silence excuses
 * @param heard whether it ended with a frame, rather than with the listener's stay
 * @param played how many frames the listener had played on a clean link outside faults, or -1 on a lossy link
 * @param listeners how many listeners it stands for
 * @param inFull whether it stands for waits at other times, so that nothing may be excused
 * @param trace what a listener that had yet to hear went through, as a {@link JoinTrace} tells it
 */
public record Wait(
        Kind kind,
        Situation situation,
        int event,
        int room,
        Who who,
        long fromNs,
        long toNs,
        long speechNs,
        long unseatedNs,
        boolean heard,
        long played,
        long listeners,
        boolean inFull,
        String trace) {
    /** What the listener was waiting for. */
    public enum Kind {
        /** For audio to resume, which it never did. */
        GAP,
        JOIN,
        /** For its first frame, while a fault was on or over a lossy link. */
        JOIN_IN_FAULT,
        /** For its first frame after an event. */
        EVENT,
        /** For a seat, when there were too few. */
        OVERLOAD
    }

    long longestNs() {
        return Math.max(speechNs, unseatedNs);
    }

    Wait standingFor(long moreListeners, boolean others) {
        return new Wait(
                kind,
                situation,
                event,
                room,
                who,
                fromNs,
                toNs,
                speechNs,
                unseatedNs,
                heard,
                played,
                listeners + moreListeners,
                inFull || others,
                trace);
    }
}
