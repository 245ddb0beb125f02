/** Which voice server has each listener, as the leader of a cell's directory keeps it in memory. */
package com.stagecast.relay.control.seating;
