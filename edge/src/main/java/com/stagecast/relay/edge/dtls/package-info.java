/** The DTLS handshake that gives a WebRTC session its SRTP keys. */
package com.stagecast.relay.edge.dtls;
