package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.host.linux.Memory;
import com.stagecast.relay.host.linux.Syscall;
import java.io.IOException;

/**
 * Stops single threads of this process's children, at whatever instruction they have reached, as a debugger does. A signal
 * would stop all of a process. One thread must make all the calls, since the kernel knows that thread as the debugger.
 */
final class ThreadStop {
    private static final int PTRACE_DETACH = 17;
    private static final int PTRACE_SEIZE = 0x4206;
    private static final int PTRACE_INTERRUPT = 0x4207;
    private static final int ANY_THREAD = 0x40000000; // __WALL
    private static final int NO_SUCH_THREAD = -3;
    private static final int STOPPED = 0x7f;

    private final Memory status = Memory.allocate(Integer.BYTES);

    /** Returns false if the thread has ended. One that is in a system call stops as that returns, and a sleeping one at once. */
    boolean stop(long thread) throws IOException {
        long result = Syscall.PTRACE.call(PTRACE_SEIZE, thread, 0);
        if (result == NO_SUCH_THREAD) {
            return false;
        }
        Syscall.check(result, "stop a thread with ptrace");
        Syscall.PTRACE.call(PTRACE_INTERRUPT, thread, 0);
        return true;
    }

    /** Also collects one that has been killed meanwhile, or its process could not end. */
    void resume(long thread) {
        while (Syscall.WAIT4.call(thread, status.address(), ANY_THREAD) == thread) {
            int why = status.bytes().getInt(0);
            // It may have stopped for a signal first, as the JVM's own null checks raise, which it must still get.
            int signal = why >> 16 == 0 ? (why >> 8) & 0xff : 0;
            if ((why & 0xff) != STOPPED || Syscall.PTRACE.call(PTRACE_DETACH, thread, 0, signal, 0, 0) == 0) {
                return;
            }
        }
    }
}
