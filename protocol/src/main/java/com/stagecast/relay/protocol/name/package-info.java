/** The rules for the names of rooms, participants, nodes and cells. */
package com.stagecast.relay.protocol.name;
