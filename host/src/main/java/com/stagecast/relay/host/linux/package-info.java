/** Calls into Linux for sockets, AF_XDP, clocks and scheduling. */
package com.stagecast.relay.host.linux;
