package com.stagecast.relay.drill.record;

/** What a listener was going through when it heard nothing. Each has a limit of its own. */
public enum Situation {
    /** On a clean link, and seated for 2 s or more with no stall or new address. */
    SETTLED,
    ORDINARY,
    /** Its link had stalled or its application had frozen, and it had played nothing newer since. */
    AFTER_STALL,
    /** A second voice server had just been lost. */
    SECOND_LOSS
}
