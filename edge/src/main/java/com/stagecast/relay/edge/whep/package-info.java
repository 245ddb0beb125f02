/** Sends audio to WHEP players, from their own server or from its standby. */
package com.stagecast.relay.edge.whep;
