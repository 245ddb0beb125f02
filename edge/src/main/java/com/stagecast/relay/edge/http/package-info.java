/** The edge's HTTP routes: signalling for WHIP, WHEP and RTP, and the room page. */
package com.stagecast.relay.edge.http;
