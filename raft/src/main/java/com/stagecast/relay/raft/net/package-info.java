/** The calls between a group's members, over mutual TLS. */
package com.stagecast.relay.raft.net;
