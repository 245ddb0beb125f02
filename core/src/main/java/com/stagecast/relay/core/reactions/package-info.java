/** How a room's reactions are counted, and what nodes send each other of them. */
package com.stagecast.relay.core.reactions;
