package com.stagecast.relay.sdk.listen;

/** Where a listener stands with the relay. */
public enum ListenerState {
    /** It has no seat yet, and keeps trying. */
    JOINING,
    /** It is seated, and its server has just shown a live feed. The room itself may be silent. */
    LISTENING,
    /** It was seated, hears nothing from a live feed now, and is looking for one. */
    RECONNECTING,
    /** It has left or was turned away for good, and sends nothing more. */
    ENDED
}
