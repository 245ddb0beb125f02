/** Messages to a room, and what travels with them from a broker to the listeners. */
package com.stagecast.relay.protocol.message;
