/** The speaker's state machine: it finds a room's two brokers and sends every frame to both. */
package com.stagecast.relay.sdk.speak;
