package com.stagecast.relay.clib.core;

import com.stagecast.relay.protocol.env.Machine;

/** A client's time in one room, under one token. The C half passes on only the calls that suit the client's role. */
interface Stay extends Machine {
    void networkChanged();

    /** Says goodbye, and tells the application nothing. Returns the resumption, or an empty text. */
    String leave();
}
