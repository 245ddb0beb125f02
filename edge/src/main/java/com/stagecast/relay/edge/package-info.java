/** A voice server's standard ways in and out: WHIP, WHEP, plain RTP and WebSockets. */
package com.stagecast.relay.edge;
