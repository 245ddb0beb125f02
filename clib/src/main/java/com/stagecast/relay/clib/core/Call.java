package com.stagecast.relay.clib.core;

/** What the C half asks of the core, with the numbers and the bytes of each. The C half knows these as {@code SC_CALL_...}. */
public enum Call {
    /** The {@link Role}, and the platform that quality reports name; the relay URL. */
    OPEN,
    /** The token's length; the token and then the resumption. */
    JOIN,
    LEAVE,
    NETWORK_CHANGED,
    /** It is answered with 10 ms of sound. */
    READ,
    /** No numbers; 20 ms of sound. */
    WRITE,
    /** The capture time; 20 ms of sound. */
    WRITE_AT,
    /** The duration in microseconds and the capture time; an Opus packet. */
    SEND,
    /** It is answered with the fields of {@code stagecast_stats}. */
    STATS,
    CLOSE,
    /** Returns when the next is due. One must also follow every batch of other calls. */
    TICK,
    /** The two halves of the sender's address, and its port; the datagram. */
    DATAGRAM,
    /** The look-up; 16 bytes for each address found. */
    RESOLVED,
    /** The stream. */
    CONNECTED,
    /** The stream; what has come, decrypted. */
    RECEIVED,
    /** The stream, which is gone; why TLS refused it, if it did. */
    BROKEN,
    /** The bits of {@code stagecast_interest}, which are those of {@code Interests}. */
    WANT,
    /** The delay in nanoseconds. */
    SET_DELAY,
    /** The latency in nanoseconds. */
    SET_OUTPUT_LATENCY,
    /** The caller's tag, the capture time, and 1 to retain it; the topic, a zero, and the data. */
    SEND_MESSAGE,
    /** The count; the name. */
    REACT,
    /** 1 to raise it. */
    SET_HAND
}
