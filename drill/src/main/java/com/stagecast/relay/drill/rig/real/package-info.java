/** Runs a drill's cluster as real processes, or connects to one that is already running. */
package com.stagecast.relay.drill.rig.real;
