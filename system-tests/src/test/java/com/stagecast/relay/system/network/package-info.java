/** Tests of clients on real networks, such as IPv6 and NAT64. */
package com.stagecast.relay.system.network;
