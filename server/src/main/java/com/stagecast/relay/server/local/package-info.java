/** Runs a whole cluster on this machine, for {@code stagecast up}. */
package com.stagecast.relay.server.local;
