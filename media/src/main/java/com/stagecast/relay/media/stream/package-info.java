/** Publishes rooms' frames, subscribes to them, and merges the two lanes. */
package com.stagecast.relay.media.stream;
