/** Which broker has each slot, and which slots carry each room. */
package com.stagecast.relay.control.registry.placement;
