/** The UDP port that all WebRTC clients share, and each client's connection on it. */
package com.stagecast.relay.edge.webrtc;
