package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.scenario.Seeds;
import com.stagecast.relay.drill.scenario.Talk;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The bytes that a drill's speaker sends in place of Opus. They let a listener on any host check a frame by itself.
 *
 * <pre>
 * speech   slot (24 bits) | owed so far (23) | is owed (1) | check (16) | more check, to the frame's length
 * DTX      slot (its low 12 bits) | check (12)
 * </pre>
 *
 * The slot gives the capture time. A frame is <i>owed</i> if every listener should play it, as one sent during a hand-off
 * is not,
 * so two stamps tell how much between them was missed and how much was silence. The check covers the room, the grant,
 * both numbers and the length. In a frame of 16 bytes or more, the first four bytes of "more check" also hold, twice, how
 * many slots of speech the speaker's host has spent in stalls.
 */
public final class Stamp {
    public static final int DTX_BYTES = 3;

    /** What {@link #slot} returns for bytes that were not sent in this room under this grant. */
    static final int FORGED = -1;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int NUMBER_MASK = 0xffffff;
    private static final long NUMBERS_MASK = (1L << 48) - 1;
    private static final long IS_OWED = 1L << 47;
    private static final int DTX_MASK = 0xfff;

    /** Lets a host whose clock is behind the speaker's still find the slot of a DTX frame. */
    private static final int DTX_SLOTS_AHEAD = 50;

    private static final int STALLED_MASK = 0xffff;
    private static final long TWICE = 0x10001;

    private Stamp() {}

    /** Adds to a stamp of speech how many slots its room has lost to stalls so far. */
    public static byte[] withStalled(byte[] speech, int slots) {
        if (speech.length >= 2 * Long.BYTES) {
            WORDS.set(speech, Long.BYTES, (long) WORDS.get(speech, Long.BYTES) ^ (slots & STALLED_MASK) * TWICE);
        }
        return speech;
    }

    /** Of a stamp that has been checked. It is -1 if that is too short to say. */
    static int stalledSoFar(Script script, long grant, byte[] speech) {
        if (speech.length < 2 * Long.BYTES) {
            return -1;
        }
        long check = check(script, grant, (long) WORDS.get(speech, 0) & NUMBERS_MASK, speech.length);
        return (int) ((long) WORDS.get(speech, Long.BYTES) ^ word(check, Long.BYTES)) & STALLED_MASK;
    }

    public static byte[] speech(Script script, long grant, int slot, int owedSoFar, boolean isOwed, int length) {
        byte[] payload = new byte[Math.max(Talk.MIN_SPEECH_BYTES, length)];
        long numbers = slot | (long) owedSoFar << 24 | (isOwed ? IS_OWED : 0);
        long check = check(script, grant, numbers, payload.length);
        WORDS.set(payload, 0, numbers | check << 48);
        for (int i = Long.BYTES; i < payload.length; i++) {
            payload[i] = filler(check, i);
        }
        return payload;
    }

    public static byte[] dtx(Script script, long grant, int slot) {
        int bits = dtxBits(script, grant, slot);
        return new byte[] {(byte) bits, (byte) (bits >> 8), (byte) (bits >> 16)};
    }

    /** Checks every byte, and returns the frame's slot or {@link #FORGED}. */
    static int slot(Script script, long grant, byte[] payload, long nowNs) {
        if (payload.length == DTX_BYTES) {
            int bits = (payload[0] & 0xff) | (payload[1] & 0xff) << 8 | (payload[2] & 0xff) << 16;
            int latest = script.slotAt(nowNs) + DTX_SLOTS_AHEAD;
            int slot = latest - ((latest - bits) & DTX_MASK);
            return slot >= 0 && bits == dtxBits(script, grant, slot) ? slot : FORGED;
        }
        if (payload.length < Talk.MIN_SPEECH_BYTES) {
            return FORGED;
        }
        long head = (long) WORDS.get(payload, 0);
        long check = check(script, grant, head & NUMBERS_MASK, payload.length);
        long wrong = (head ^ check << 48) >>> 48;
        int i = Long.BYTES;
        for (; i + Long.BYTES <= payload.length; i += Long.BYTES) {
            long difference = (long) WORDS.get(payload, i) ^ word(check, i);
            wrong |= i == Long.BYTES ? difference ^ (difference & STALLED_MASK) * TWICE : difference;
        }
        for (; i < payload.length; i++) {
            wrong |= payload[i] ^ filler(check, i);
        }
        return wrong == 0 ? (int) head & NUMBER_MASK : FORGED;
    }

    /** How many frames the room has owed, up to and with this one. */
    static int owedSoFar(byte[] speech) {
        return (int) (((long) WORDS.get(speech, 0) & (IS_OWED - 1)) >>> 24);
    }

    static boolean isOwed(byte[] speech) {
        return ((long) WORDS.get(speech, 0) & IS_OWED) != 0;
    }

    private static int dtxBits(Script script, long grant, int slot) {
        return (slot & DTX_MASK) | ((int) check(script, grant, slot, DTX_BYTES) & DTX_MASK) << 12;
    }

    private static long check(Script script, long grant, long numbers, int length) {
        return Seeds.mix(Seeds.mix(script.key() + grant) + (numbers | (long) length << 48));
    }

    private static long word(long check, int offset) {
        return check * (offset + 1);
    }

    private static byte filler(long check, int offset) {
        return (byte) (word(check, offset & -Long.BYTES) >>> (offset % Long.BYTES * Byte.SIZE));
    }
}
