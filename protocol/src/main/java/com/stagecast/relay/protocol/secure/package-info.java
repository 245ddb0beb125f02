/** Identities, the handshake, and the encrypted sessions that it makes. */
package com.stagecast.relay.protocol.secure;
