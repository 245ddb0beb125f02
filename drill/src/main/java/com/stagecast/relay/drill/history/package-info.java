/** Keeps the API calls of a drill, and checks that they are linearizable. */
package com.stagecast.relay.drill.history;
