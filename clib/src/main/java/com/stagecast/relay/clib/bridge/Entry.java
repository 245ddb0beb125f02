package com.stagecast.relay.clib.bridge;

import com.stagecast.relay.clib.core.Call;
import com.stagecast.relay.clib.core.Core;
import org.teavm.interop.Address;
import org.teavm.interop.Export;
import org.teavm.interop.Function;
import org.teavm.interop.Import;
import org.teavm.interop.Unmanaged;
import org.teavm.interop.c.Include;
import org.teavm.runtime.GC;

/** The root of the translation. Whatever it reaches must be something that TeaVM has. */
@Include(value = "bridge.h", isSystem = false)
public final class Entry {
    private static final Call[] CALLS = Call.values();
    private static final long[] NUMBERS = new long[3];
    private static final Core CORE = new Core(
            (service, numbers, bytes, length) ->
                    serve(service.ordinal(), Address.ofData(numbers), numbers.length, Address.ofData(bytes), length),
            Entry::holdsMoreThan);

    private Entry() {}

    abstract static class Signature extends Function {
        abstract long call(int client, int call, long first, long second, long third, long bytes, int length);
    }

    /** {@code @Export} only names a method. Taking its address keeps it from being dropped. */
    public static void main(String[] args) {
        keep(Function.get(Signature.class, Entry.class, "call"));
    }

    @Export(name = "sc_core_call")
    public static long call(int client, int call, long first, long second, long third, long bytes, int length) {
        NUMBERS[0] = first;
        NUMBERS[1] = second;
        NUMBERS[2] = third;
        byte[] copy = new byte[length];
        if (length > 0) {
            Address.moveMemoryBlock(Address.fromLong(bytes), Address.ofData(copy), length);
        }
        return CORE.call(client, CALLS[call], NUMBERS, copy);
    }

    private static boolean holdsMoreThan(int bytes) {
        long heapBytes = GC.availableBytes(); // what a collection adds to it counts as free only after the next
        if (heapBytes - GC.getFreeMemory() > bytes) { // much of which may be garbage
            GC.collectGarbageFull();
        }
        return heapBytes - GC.getFreeMemory() > bytes;
    }

    @Unmanaged
    @Import(name = "sc_keep")
    private static native void keep(Function function);

    @Unmanaged
    @Import(name = "sc_serve")
    private static native long serve(int service, Address numbers, int count, Address bytes, int length);
}
