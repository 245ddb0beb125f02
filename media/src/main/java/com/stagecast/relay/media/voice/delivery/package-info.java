/** Sends a room's frames to native listeners, in waves, and starts their standbys. */
package com.stagecast.relay.media.voice.delivery;
