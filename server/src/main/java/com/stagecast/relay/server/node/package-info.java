/** Assembles a node's roles into one process, with its health checks and metrics. */
package com.stagecast.relay.server.node;
