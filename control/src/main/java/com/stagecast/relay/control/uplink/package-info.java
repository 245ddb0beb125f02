/** What passes between a cell's room servers and the registry. */
package com.stagecast.relay.control.uplink;
