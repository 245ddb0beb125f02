/** Keeps a member that has just started from voting until it knows whether its disk is old. */
package com.stagecast.relay.raft.gate;
