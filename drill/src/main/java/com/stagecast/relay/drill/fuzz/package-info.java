/** Generates random scenarios, and simulates many seeds of them. */
package com.stagecast.relay.drill.fuzz;
