/** Runs state machines on real threads and UDP sockets. */
package com.stagecast.relay.host;
