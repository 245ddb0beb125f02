package com.stagecast.relay.clib.core;

/** The C half, which serves the client whose call is under way. It never calls the core back, and keeps neither array. */
public interface Host {
    long serve(Service service, long[] numbers, byte[] bytes, int length);
}
