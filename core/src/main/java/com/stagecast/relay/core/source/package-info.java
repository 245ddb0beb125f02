/** What the cluster remembers of each speaker's sources, so that a new one is numbered above all before it. */
package com.stagecast.relay.core.source;
