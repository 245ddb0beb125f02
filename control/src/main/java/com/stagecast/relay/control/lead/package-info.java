/** Passes a Raft group's lead to another member when the leader cannot reach the nodes that it serves. */
package com.stagecast.relay.control.lead;
