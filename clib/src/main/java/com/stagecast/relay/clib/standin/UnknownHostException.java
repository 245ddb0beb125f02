package com.stagecast.relay.clib.standin;

import java.io.IOException;

/** A name has no address. */
public final class UnknownHostException extends IOException {
    private static final long serialVersionUID = 1;

    public UnknownHostException(String name) {
        super(name);
    }
}
