package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.secure.Certificate;

/** Who is at the other end of a session between nodes, and the binding that names the handshake that made it. */
record Credential(Certificate certificate, byte[] binding) {}
