/** The room server: one member of a cell's directory, and what it does while it leads. */
package com.stagecast.relay.control.cell;
