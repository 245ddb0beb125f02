/** Parses SDP offers and writes the answers. */
package com.stagecast.relay.edge.sdp;
