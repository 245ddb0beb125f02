package com.stagecast.relay.edge.sdp;

/** A session description that we cannot take. The message says why. */
public final class SdpException extends Exception {
    private static final long serialVersionUID = 1;

    SdpException(String problem) {
        super(problem, null, false, false);
    }
}
