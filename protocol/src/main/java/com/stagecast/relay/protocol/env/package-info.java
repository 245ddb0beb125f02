/** The clock, randomness and network that a state machine is lent, so that it also runs in the simulation. */
package com.stagecast.relay.protocol.env;
