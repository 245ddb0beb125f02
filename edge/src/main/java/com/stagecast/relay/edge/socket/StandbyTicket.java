package com.stagecast.relay.edge.socket;

import com.stagecast.relay.edge.session.Credential;

/** What a browser shows to its standby: the name of its own server, and that server's ticket. To the browser it is one word. */
record StandbyTicket(String server, byte[] bytes) {
    static StandbyTicket parse(String shown) {
        Credential parts = Credential.parse(shown);
        return new StandbyTicket(parts.token(), parts.receipt());
    }

    String encode() {
        return server + Credential.SEPARATOR + Credential.encode(bytes, new byte[0]);
    }
}
