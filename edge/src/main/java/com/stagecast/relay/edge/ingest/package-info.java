/** Takes in WHIP, RTP and WebSocket audio, and speaks it to the room's brokers. */
package com.stagecast.relay.edge.ingest;
