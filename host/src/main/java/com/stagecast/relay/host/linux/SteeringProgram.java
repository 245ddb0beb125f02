package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.wire.Steering;
import java.nio.ByteBuffer;

/** Classic BPF programs, which the kernel runs on each datagram to choose among the sockets of a port. They need no privilege. */
final class SteeringProgram {
    private static final int LOAD_LENGTH = 0x80;
    private static final int LOAD_WORD = 0x20;
    private static final int LOAD_BYTE = 0x30;
    private static final int ADD = 0x04;
    private static final int SHIFT_RIGHT = 0x74;
    private static final int MODULO = 0x94;
    private static final int IF_EQUAL = 0x15;
    private static final int IF_AT_LEAST = 0x35;
    private static final int RETURN_CONSTANT = 0x06;
    private static final int RETURN = 0x16;

    /** {@code SKF_AD_OFF + SKF_AD_CPU}: no place in the datagram, but the core's number. */
    private static final int CURRENT_CORE = -0x1000 + 36;

    /** The size of a {@code sock_fprog}, which the instructions follow here. */
    static final int HEAD_BYTES = 16;

    private SteeringProgram() {}

    /** See {@link Steering#socketOf}. */
    static Memory forSockets(int others) {
        int[][] program = {
            {LOAD_LENGTH, 0, 0, 0},
            {IF_AT_LEAST, 1, 0, 1 + Long.BYTES},
            {RETURN_CONSTANT, 0, 0, 1},
            {LOAD_WORD, 0, 0, 1},
            {SHIFT_RIGHT, 0, 0, 8},
            {IF_EQUAL, 0, 3, Steering.MARK},
            {LOAD_BYTE, 0, 0, 4},
            {MODULO, 0, 0, others + 1},
            {RETURN, 0, 0, 0},
            {LOAD_WORD, 0, 0, 5},
            {MODULO, 0, 0, others},
            {ADD, 0, 0, 1},
            {RETURN, 0, 0, 0}
        };
        return assemble(program);
    }

    /** By the core that handles the datagram, which on loopback is its sender's. */
    static Memory forCores(int sockets) {
        return assemble(new int[][] {{LOAD_WORD, 0, 0, CURRENT_CORE}, {MODULO, 0, 0, sockets}, {RETURN, 0, 0, 0}});
    }

    /** Each instruction is an operation, how many to skip if it holds and if not, and its argument. */
    private static Memory assemble(int[][] program) {
        Memory memory = Memory.allocate(HEAD_BYTES + program.length * Long.BYTES);
        ByteBuffer bytes = memory.bytes();
        bytes.putShort(0, (short) program.length).putLong(8, memory.address() + HEAD_BYTES);
        int at = HEAD_BYTES;
        for (int[] each : program) {
            bytes.putShort(at, (short) each[0]).put(at + 2, (byte) each[1]).put(at + 3, (byte) each[2]);
            bytes.putInt(at + 4, each[3]);
            at += Long.BYTES;
        }
        return memory;
    }
}
