package com.stagecast.relay.media.voice.seat;

/** What a seat has spent on reactions and on its hand. Only one that has sent signals has this. */
final class SignalAccount {
    /** The largest value until it begins to earn. */
    long spentUntilNs = Long.MAX_VALUE;

    long turnAtNs;
    /** The last that was counted. */
    int batch;
}
