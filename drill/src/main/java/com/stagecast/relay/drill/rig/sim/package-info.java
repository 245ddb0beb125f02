/** Runs a cluster in the simulation, with a stand-in for Raft. */
package com.stagecast.relay.drill.rig.sim;
