/** The HTTP and WebSocket server, with its limits on connections and memory. */
package com.stagecast.relay.host.http;
