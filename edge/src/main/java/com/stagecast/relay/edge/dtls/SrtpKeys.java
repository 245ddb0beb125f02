package com.stagecast.relay.edge.dtls;

import com.stagecast.relay.edge.rtp.SrtpKey;

/** What a DTLS handshake is for. */
public record SrtpKeys(SrtpKey sending, SrtpKey receiving) {}
