package com.stagecast.relay.mixer;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.stagecast.relay.player.sound.Opus;
import com.stagecast.relay.player.sound.Pcm;
import com.stagecast.relay.protocol.wire.Frame;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/** The system's libopus. It is given speakers' bytes, so a node calls it only in processes that do nothing but mix. */
@SuppressWarnings("restricted")
public final class LibOpus implements Opus {
    static final LibOpus CODEC = new LibOpus();

    // From opus_defines.h.
    private static final int APPLICATION_VOIP = 2048;
    private static final int APPLICATION_RESTRICTED_LOWDELAY = 2051;
    private static final int SET_BITRATE = 4002;
    private static final int SET_COMPLEXITY = 4010;
    private static final int SET_INBAND_FEC = 4012;
    private static final int SET_PACKET_LOSS_PERC = 4014;

    private static final int RATE = 48_000;
    private static final int MALLOC_ALIGNMENT = 16;

    private LibOpus() {}

    /** Throws {@link IllegalStateException}, which says what to install, if the library is missing. */
    public static SymbolLookup load() {
        try {
            return SymbolLookup.libraryLookup("libopus.so.0", Arena.global());
        } catch (IllegalArgumentException missing) {
            throw new IllegalStateException(
                    "no stage can be mixed here, because libopus.so.0 was not found. Install the package libopus0"
                            + " (Debian, Ubuntu) or opus (Red Hat, Amazon Linux)",
                    missing);
        }
    }

    @Override
    public Decoding newDecoding() {
        return new Decoder();
    }

    @Override
    public Encoding newEncoding(int bitRate, int expectedLossPercent, int complexity) {
        return new Encoder(APPLICATION_VOIP, bitRate, complexity)
                .set(SET_INBAND_FEC, 1)
                .set(SET_PACKET_LOSS_PERC, expectedLossPercent);
    }

    /** For mono in CELT alone, with no FEC, at the least cost in CPU. */
    Encoding newQuickEncoding(int bitRate) {
        return new Encoder(APPLICATION_RESTRICTED_LOWDELAY, bitRate, 0);
    }

    private interface Call {
        int invoke() throws Throwable;
    }

    private static int call(Call call) {
        try {
            return call.invoke();
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError("C throws nothing", e);
        }
    }

    private static int require(Call call) {
        int result = call(call);
        if (result < 0) {
            throw new IllegalStateException("libopus returned the error " + result);
        }
        return result;
    }

    /** A codec's state, which the collector frees. */
    private static MemorySegment allocate(Call size) {
        return Arena.ofAuto().allocate(require(size), MALLOC_ALIGNMENT);
    }

    /** Bound at the first use, so that {@link #load} can report a missing library plainly. */
    private static final class C {
        static final SymbolLookup LIBRARY = load();

        /** Lets a call work on Java's arrays, with no copy. None takes over a millisecond. */
        static final Linker.Option ON_HEAP = Linker.Option.critical(true);

        static final MethodHandle DECODER_GET_SIZE = bind("opus_decoder_get_size", ON_HEAP, JAVA_INT);
        static final MethodHandle DECODER_INIT = bind("opus_decoder_init", ON_HEAP, ADDRESS, JAVA_INT, JAVA_INT);
        static final MethodHandle DECODE =
                bind("opus_decode", ON_HEAP, ADDRESS, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT);
        static final MethodHandle ENCODER_GET_SIZE = bind("opus_encoder_get_size", ON_HEAP, JAVA_INT);
        static final MethodHandle ENCODER_INIT =
                bind("opus_encoder_init", ON_HEAP, ADDRESS, JAVA_INT, JAVA_INT, JAVA_INT);
        static final MethodHandle ENCODER_CTL =
                bind("opus_encoder_ctl", Linker.Option.firstVariadicArg(2), ADDRESS, JAVA_INT, JAVA_INT);
        static final MethodHandle ENCODE = bind("opus_encode", ON_HEAP, ADDRESS, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT);

        static MethodHandle bind(String name, Linker.Option option, MemoryLayout... arguments) {
            return Linker.nativeLinker()
                    .downcallHandle(LIBRARY.findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments), option);
        }
    }

    private static final class Decoder implements Decoding {
        private final MemorySegment state = allocate(() -> (int) C.DECODER_GET_SIZE.invokeExact(Pcm.CHANNELS));

        Decoder() {
            reset();
        }

        @Override
        public int decode(byte[] packet, boolean copy, short[] into, int at, int mostSamples) {
            MemorySegment sound = MemorySegment.ofArray(into)
                    .asSlice((long) at * Short.BYTES, (long) mostSamples * Pcm.CHANNELS * Short.BYTES);
            int fec = copy ? 1 : 0;
            int samples = call(() -> (int)
                    C.DECODE.invokeExact(state, MemorySegment.ofArray(packet), packet.length, sound, mostSamples, fec));
            return samples < 0 ? NOT_OPUS : samples;
        }

        @Override
        public void reset() {
            require(() -> (int) C.DECODER_INIT.invokeExact(state, RATE, Pcm.CHANNELS));
        }
    }

    private static final class Encoder implements Encoding {
        private final MemorySegment state = allocate(() -> (int) C.ENCODER_GET_SIZE.invokeExact(1));
        private final byte[] packet = new byte[Frame.MAX_PAYLOAD_BYTES];

        Encoder(int application, int bitRate, int complexity) {
            require(() -> (int) C.ENCODER_INIT.invokeExact(state, RATE, 1, application));
            set(SET_BITRATE, bitRate).set(SET_COMPLEXITY, complexity);
        }

        Encoder set(int request, int value) {
            require(() -> (int) C.ENCODER_CTL.invokeExact(state, request, value));
            return this;
        }

        @Override
        public byte[] encode(short[] sound) {
            return Arrays.copyOf(packet, require(() -> (int) C.ENCODE.invokeExact(
                    state, MemorySegment.ofArray(sound), sound.length, MemorySegment.ofArray(packet), packet.length)));
        }
    }
}
