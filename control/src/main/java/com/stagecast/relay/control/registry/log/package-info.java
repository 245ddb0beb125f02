/** The leader's way into the replicated log. */
package com.stagecast.relay.control.registry.log;
