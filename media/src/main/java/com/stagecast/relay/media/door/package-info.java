/** Doors: how a voice server tells a client which cells and servers to try. */
package com.stagecast.relay.media.door;
