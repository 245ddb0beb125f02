/** Runs a node's real paths before a crowd comes, so that the JVM has compiled them by then. */
package com.stagecast.relay.server.warm;
