/** Runs thousands of simulated clients on one thread, over real sockets. */
package com.stagecast.relay.drill.swarm;
