package com.stagecast.relay.sdk.listen;

/**
 * What comes with each frame of one voice of a stage.
 *
 * @param participant empty for up to ten frames if the listener has joined while the voice was talking
 * @param gainDb to be applied to this frame's sound
 * @param mayBeOwn whether the listener has a speaker's token, and the voice is not known to be another's. Do not play it then
 */
public record Voice(String participant, int gainDb, boolean mayBeOwn) {}
