/** How a client finds a server: the relay's URL, a door's answers, and receipts. */
package com.stagecast.relay.protocol.door;
