/** Plays a scenario's listeners, speakers and backend against a cluster. */
package com.stagecast.relay.drill.play;
