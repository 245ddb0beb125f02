package com.stagecast.relay.host.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Collections;

/**
 * The Linux system calls that the JDK does not offer. All go through libc's {@code syscall}, because linking one
 * signature rather than a dozen shortens every start. As in the kernel, a negative result is an error number.
 */
public enum Syscall {
    READ(0, 63),
    WRITE(1, 64),
    CLOSE(3, 57),
    MMAP(9, 222),
    MUNMAP(11, 215),
    SOCKET(41, 198),
    SENDTO(44, 206),
    RECVFROM(45, 207),
    BIND(49, 200),
    GETSOCKNAME(51, 204),
    SETSOCKOPT(54, 208),
    GETSOCKOPT(55, 209),
    WAIT4(61, 260),
    KILL(62, 129),
    PTRACE(101, 117),
    SETPRIORITY(141, 140),
    PRCTL(157, 167),
    GETTID(186, 178),
    SCHED_SETAFFINITY(203, 122),
    CLOCK_GETTIME(228, 113),
    EPOLL_CTL(233, 21),
    PPOLL(271, 73),
    EPOLL_PWAIT(281, 22),
    EVENTFD2(290, 19),
    EPOLL_CREATE1(291, 20),
    RECVMMSG(299, 243),
    SENDMMSG(307, 269),
    SCHED_SETATTR(314, 274);

    public static final int MSG_DONTWAIT = 0x40;
    static final int CLOEXEC = 0x80000;
    static final int NONBLOCK = 0x800;

    private static final MethodHandle SYSCALL = link();
    private static final ThreadLocal<MemorySegment> ERRNO =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

    private final long number;

    Syscall(int x86, int arm) {
        number = isX86() ? x86 : arm;
    }

    static boolean isX86() {
        return System.getProperty("os.arch").equals("amd64");
    }

    public long call(long a, long b, long c) {
        return call(a, b, c, 0, 0, 0);
    }

    public long call(long a, long b, long c, long d, long e, long f) {
        MemorySegment errno = ERRNO.get();
        try {
            long result = (long) SYSCALL.invokeExact(errno, number, a, b, c, d, e, f);
            return result == -1 ? -errno.get(JAVA_INT, 0) : result;
        } catch (Error | RuntimeException failure) {
            throw failure;
        } catch (Throwable impossible) {
            throw new AssertionError("native code throws no checked exception", impossible);
        }
    }

    /** Returns a result that is no error, and otherwise says what could not be done and why. */
    public static long check(long result, String action) throws IOException {
        if (result < 0) {
            throw new IOException("cannot " + action + ": " + describe((int) -result));
        }
        return result;
    }

    private static String describe(int errno) {
        return switch (errno) {
            case 1, 13 -> "permission denied";
            case 12, 105 -> "out of memory, or over the limit on locked memory";
            case 16 -> "the device is busy";
            case 22 -> "invalid argument";
            case 23, 24 -> "too many open files";
            case 97 -> "this kernel lacks the address family";
            case 98 -> "the address is in use";
            case 99 -> "this host has no such address";
            default -> "errno " + errno;
        };
    }

    private static MethodHandle link() {
        String platform = System.getProperty("os.name") + " " + System.getProperty("os.arch");
        if (!platform.equals("Linux amd64") && !platform.equals("Linux aarch64")) {
            throw new UnsupportedOperationException("nodes need Linux on x86-64 or arm64, and this is " + platform);
        }
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                        JAVA_LONG, Collections.nCopies(7, JAVA_LONG).toArray(MemoryLayout[]::new)),
                Linker.Option.captureCallState("errno"),
                Linker.Option.firstVariadicArg(1));
    }
}
