/** How a client's datagrams travel. Only ClientLoop, SocketTunnel, Dialler and WebSocket have threads or sockets; the C library shares the rest. */
package com.stagecast.relay.sdk.run;
