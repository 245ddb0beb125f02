/** ICE and STUN, by which a WebRTC client finds and keeps its path to the server. */
package com.stagecast.relay.edge.ice;
