package com.stagecast.relay.clib.core;

/** What the core asks of the C half, with the numbers and the bytes of each. The C half knows these as {@code SC_SERVICE_...}. */
public enum Service {
    NOW_NS,
    WALL_MS,
    /** Returns 64 bits that are fit for keys. */
    RANDOM,
    /** The two halves of an address, and its port; a datagram. Returns 0 if there is no route. */
    TRANSMIT,
    /** A number for the look-up; a name. Returns 0 if no answer will come. */
    LOOK_UP,
    /** A number for the stream, the two halves of an address, and its port. */
    CONNECT,
    /** The stream, which goes on under TLS; the name that the certificate must have. */
    SECURE,
    /** The stream; what to send. Returns 0 if too much is waiting. */
    PUT,
    /** The stream. */
    HANG_UP,
    /** The decoder's number. */
    START_DECODER,
    /** The most samples, 1 for the rough copy, and the decoder's number; a packet, which the sound overwrites. Returns the sound's bytes. */
    DECODE,
    /** The bit rate, the expected loss in percent, and the complexity. */
    START_ENCODER,
    /** The most bytes; 20 ms of sound, which the packet overwrites. Returns the packet's bytes. */
    ENCODE,
    /** The {@link Event} and its numbers; its text or packet. */
    TELL,
    /** No numbers; what the present call gives its caller. */
    ANSWER,
    /** No numbers; why the present call is refused. */
    REFUSE
}
