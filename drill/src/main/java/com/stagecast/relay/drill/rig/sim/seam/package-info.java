/**
 * All that two builds share when they run in one simulation. It names only the JDK's types, so everything else may change freely. The
 * base build was compiled against these files as they were then, so add to them, and remove only what it does not use.
 */
package com.stagecast.relay.drill.rig.sim.seam;
