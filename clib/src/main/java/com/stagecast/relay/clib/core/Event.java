package com.stagecast.relay.clib.core;

/** What an application is told. {@code stagecast.h} describes each. */
public enum Event {
    STATE,
    SEATED,
    FRAME,
    PRESENCE,
    SPEAKER_NAMED,
    TALKING,
    RESUMPTION,
    FLOOR,
    LANES,
    WARNING,
    CUE,
    MESSAGE,
    MESSAGES_MISSED,
    SEND_RESULT,
    LISTENER_COUNT,
    REACTION,
    HAND_LOWERED
}
