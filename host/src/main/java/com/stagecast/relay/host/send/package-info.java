/** How a thread's datagrams reach the network: through ordinary sockets, or through AF_XDP while that is shown to work. */
package com.stagecast.relay.host.send;
