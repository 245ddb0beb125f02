/** The interface of a replicated log, which Raft and the simulation both implement. */
package com.stagecast.relay.core.log;
