package com.stagecast.relay.protocol.wire;

/** The first byte of every datagram, and the sizes that all of them obey. */
public final class Datagram {
    /** The version of the native protocol that clients speak. */
    public static final int VERSION = 2;

    /** The version of all that nodes say to each other. It may rise without any app having to change. */
    public static final int NODE_VERSION = 6;

    public static final int PROBE = 1;
    public static final int OFFER = 2;
    public static final int HELLO = 3;
    public static final int SEALED = 4;
    public static final int AUDIO = 5;
    public static final int LOCATE = 6;
    public static final int ROUTE = 7;
    public static final int BUSY = 8;
    public static final int TIME_QUERY = 9;
    public static final int TIME = 10;

    /** What crosses any IPv6 path unfragmented: 1,280 bytes less the IP and UDP headers. */
    public static final int MAX_BYTES = 1232;

    /** The longest message inside a sealed datagram, which adds a type, a session, a counter and a tag. */
    public static final int MAX_MESSAGE_BYTES = MAX_BYTES - (1 + 8 + 8 + 16);

    private Datagram() {}
}
