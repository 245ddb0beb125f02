package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.Signals;

/** What a connection tells its seat. Each call is mailed to the hub's thread, where the seat may have closed meanwhile. */
public interface SeatAtHub {
    /** The listener has shown that it got its welcome. */
    void onWelcomed();

    /** A ping that needs the hub's advice, or asks for the seat. The seat answers it. */
    void onPing(Request.Ping ping, long nowNs, boolean onPanel);

    /** Those of the ping that takes a join up. They come ahead of {@link #onWelcomed}, so that a hand that it states again is never off the list. */
    void onFirstSignals(Signals signals);

    /** A standby has begun to play, or has sent frames again. */
    void onCover();

    /** Whether a standby plays, and whether its listener has just been heard. It is told of each change. */
    void onPlaying(boolean plays, boolean isHeard);

    void onAddress(Address proved);

    void onRenew();

    void onWhoSpeaks();

    /** The listener has shown a mark that keeps the room's frames out. */
    void onStuck(Mark mark);

    void onReport(QualityReport report);

    void onShow(byte[] ticket);

    /** The listener has left, or its lease has run out. */
    void onGone();
}
