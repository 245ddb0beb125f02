/** The messages by which brokers, voters and the registry keep leases and pass barriers. */
package com.stagecast.relay.core.fence;
