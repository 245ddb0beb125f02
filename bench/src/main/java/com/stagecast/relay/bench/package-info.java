/** The benchmarks of fan-out, joins, rooms and other costs, and the crowds that load them. */
package com.stagecast.relay.bench;
