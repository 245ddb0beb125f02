/** WebSockets for browsers' listeners and speakers, and tunnels for native clients without UDP. */
package com.stagecast.relay.edge.socket;
