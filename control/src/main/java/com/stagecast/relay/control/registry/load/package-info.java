/** Begins new work only as fast as the work in hand is finished, and refuses the rest. */
package com.stagecast.relay.control.registry.load;
