/** The messages in which bridges and brokers report the servers and speakers that they hear. */
package com.stagecast.relay.core.census;
