/** The hub's side of the listeners who speak the native protocol: their seats, and the advice that they are given. */
package com.stagecast.relay.media.voice.remote;
