/** Decides from what clients saw whether a drill has passed. */
package com.stagecast.relay.drill.judge;
