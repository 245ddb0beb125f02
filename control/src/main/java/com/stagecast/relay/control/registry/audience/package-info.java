/** Follows how many listen in each room, adds up its totals, and ends it when it has been empty for too long. */
package com.stagecast.relay.control.registry.audience;
