package com.stagecast.relay.drill.record;

/** What a listener was going through when it heard nothing. Each has a limit of its own. */
public enum Situation {
    /** On a clean link, and seated for 2 s or more with no stall or new address. */
    SETTLED,
    ORDINARY,
    /** Its link had stalled or its application had frozen, and it had played nothing newer since. */
    AFTER_STALL,
    /** The scenario had just taken a second voice server. The judge checks that both losses hit the listener's cell. */
    SECOND_LOSS,
    SECOND_LOSS_AFTER_STALL
}
