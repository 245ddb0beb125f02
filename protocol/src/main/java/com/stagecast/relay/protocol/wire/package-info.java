/** Frames, datagrams and their encoding, and the time budgets that clients and servers share. */
package com.stagecast.relay.protocol.wire;
