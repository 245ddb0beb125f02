/** The rooms that a voice server carries: their subscriptions, merged frames and gauges. */
package com.stagecast.relay.media.voice.room;
