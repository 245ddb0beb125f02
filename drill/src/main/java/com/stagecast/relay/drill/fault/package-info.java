/** Picks victims and injects faults, in the simulation and in real processes. */
package com.stagecast.relay.drill.fault;
