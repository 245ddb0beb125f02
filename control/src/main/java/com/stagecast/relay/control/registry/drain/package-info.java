/** Checks that the show can do without a node before it is drained or removed. */
package com.stagecast.relay.control.registry.drain;
