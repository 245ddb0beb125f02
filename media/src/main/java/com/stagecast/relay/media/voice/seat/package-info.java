/** Listeners' seats on a voice server, whatever their transport. */
package com.stagecast.relay.media.voice.seat;
