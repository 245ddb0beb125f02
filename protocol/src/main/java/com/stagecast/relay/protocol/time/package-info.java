/** Bounds on a peer's clock, from which a frame's age is known. */
package com.stagecast.relay.protocol.time;
