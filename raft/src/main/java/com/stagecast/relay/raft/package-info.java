/** The replicated log of the registry and the directories, built on Apache Ratis. */
package com.stagecast.relay.raft;
