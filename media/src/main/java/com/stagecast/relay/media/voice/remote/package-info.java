/** The server's side of the native listening protocol. */
package com.stagecast.relay.media.voice.remote;
