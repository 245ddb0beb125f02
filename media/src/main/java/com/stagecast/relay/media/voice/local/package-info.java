/** Seats for the WHEP and WebSocket listeners of an edge in the same process. */
package com.stagecast.relay.media.voice.local;
