package com.stagecast.relay.host.linux;

import java.io.IOException;

/** Tells which of many sockets have datagrams. Closing a socket takes it out. */
public final class Epoll implements AutoCloseable {
    public static final int CAPACITY = 256;
    private static final int EPOLL_CTL_ADD = 1;
    private static final int EPOLLIN = 1;
    private static final int EPOLLET = 1 << 31;

    /** The kernel packs {@code epoll_event} on x86 alone. */
    private static final int DATA = Syscall.isX86() ? 4 : 8;

    private static final int EVENT_BYTES = DATA + 8;

    private final Memory events = Memory.allocate(CAPACITY * EVENT_BYTES);
    private final Memory request = Memory.allocate(EVENT_BYTES);
    private final int fd;

    public Epoll() throws IOException {
        fd = (int) Syscall.check(Syscall.EPOLL_CREATE1.call(Syscall.CLOEXEC, 0, 0), "open an epoll set");
    }

    public int fd() {
        return fd;
    }

    public void add(Socket socket) throws IOException {
        add(socket, EPOLLIN);
    }

    /** For a reader that always empties the socket. It spares the kernel a second look at each. */
    public void addOncePerArrival(Socket socket) throws IOException {
        add(socket, EPOLLIN | EPOLLET);
    }

    private void add(Socket socket, int when) throws IOException {
        request.bytes().putInt(0, when).putInt(DATA, socket.fd());
        Syscall.check(
                Syscall.EPOLL_CTL.call(fd, EPOLL_CTL_ADD, socket.fd(), request.address(), 0, 0), "watch a socket");
    }

    /** Does not wait. Returns how many sockets {@link #readyFd} can name. */
    public int poll() {
        return (int) Math.max(0, Syscall.EPOLL_PWAIT.call(fd, events.address(), CAPACITY));
    }

    public int readyFd(int index) {
        return events.bytes().getInt(index * EVENT_BYTES + DATA);
    }

    @Override
    public void close() {
        Syscall.CLOSE.call(fd, 0, 0);
    }
}
