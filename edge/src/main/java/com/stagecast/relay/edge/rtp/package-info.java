/** The packet formats of RTP, RTCP, SRTP and Opus. */
package com.stagecast.relay.edge.rtp;
