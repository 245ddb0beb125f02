/** The listener with which each cell tests itself. */
package com.stagecast.relay.server.canary;
