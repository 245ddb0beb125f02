/** Looks for leaks in a cluster that runs for hours while clients come and go. */
package com.stagecast.relay.drill.soak;
