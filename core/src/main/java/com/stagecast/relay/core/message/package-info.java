/** The messages that a room's backend sends, on their way from the registry to the room's brokers. */
package com.stagecast.relay.core.message;
