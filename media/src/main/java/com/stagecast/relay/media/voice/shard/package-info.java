/** What a thread does for its share of the native listeners: their sessions, their requests and their audio. */
package com.stagecast.relay.media.voice.shard;
