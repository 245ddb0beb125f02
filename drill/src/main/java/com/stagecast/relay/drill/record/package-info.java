/** Checks each frame that a simulated client gets, and keeps the tallies for the judge. */
package com.stagecast.relay.drill.record;
