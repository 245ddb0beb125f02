/** The messages and the audio datagrams between a listener and a voice server. */
package com.stagecast.relay.protocol.listen;
