/** Tests of WHIP, WHEP, RTP and WebSocket clients. */
package com.stagecast.relay.system.web;
