/** Sound in and out of a room, for applications. */
package com.stagecast.relay.player;
