/** Runs state machines in seeded virtual time, over simulated networks. */
package com.stagecast.relay.sim;
