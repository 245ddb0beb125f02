package com.stagecast.relay.media.voice.remote;

import com.stagecast.relay.media.voice.seat.Seats;
import com.stagecast.relay.media.voice.shard.Shard;
import com.stagecast.relay.protocol.env.Env;

/**
 * The parts of the hub that all the seats of one thread's connections use, behind one pointer.
 *
 * @param way leads to that thread
 */
record Shared(Env env, Seats seats, Experiences experiences, Shard.Way way) {}
