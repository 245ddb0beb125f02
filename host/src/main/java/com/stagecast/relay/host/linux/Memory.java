package com.stagecast.relay.host.linux;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Zeroed memory that the kernel can be pointed at. It lives for as long as its owner keeps it in a field. */
public record Memory(ByteBuffer bytes, long address) {
    public static Memory allocate(int size) {
        return of(Arena.ofAuto().allocate(size, Long.BYTES));
    }

    public static Memory of(MemorySegment segment) {
        return new Memory(segment.asByteBuffer().order(ByteOrder.nativeOrder()), segment.address());
    }
}
