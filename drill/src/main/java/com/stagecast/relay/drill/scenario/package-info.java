/** Reads and checks scenario files. */
package com.stagecast.relay.drill.scenario;
