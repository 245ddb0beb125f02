/** Turns frames into even sound, and sound into packets. It has no thread, clock or device of its own. */
package com.stagecast.relay.player.sound;
