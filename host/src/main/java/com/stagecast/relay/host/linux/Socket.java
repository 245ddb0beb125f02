package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Steering;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;

/** A socket's file descriptor. Its methods are for one thread, but any thread may send on the descriptor. */
public final class Socket implements AutoCloseable {
    private static final int SOCK_DGRAM = 2;
    private static final int SOL_SOCKET = 1;
    private static final int SO_SNDBUF = 7;
    private static final int SO_RCVBUF = 8;
    private static final int SO_SNDBUFFORCE = 32;
    private static final int SO_RCVBUFFORCE = 33;
    private static final int SO_REUSEPORT = 15;
    private static final int SO_ATTACH_REUSEPORT_CBPF = 51;
    private static final int SO_MEMINFO = 55;
    private static final int MEMINFO_DROPS = 8;
    private static final int IPPROTO_IP = 0;
    private static final int IP_MTU_DISCOVER = 10;
    private static final int IP_PMTUDISC_PROBE = 3;
    private static final int IPPROTO_IPV6 = 41;
    private static final int IPV6_V6ONLY = 26;
    private static final int VALUE_BYTES = 128;

    /** An argument or a result, and then its length. */
    private static final ThreadLocal<Memory> SCRATCH = ThreadLocal.withInitial(() -> Memory.allocate(VALUE_BYTES + 4));

    private final int fd;
    private final int family;

    private int port;

    private Socket(int fd, int family) {
        this.fd = fd;
        this.family = family;
    }

    public static Socket open(int family, int type, String kind) throws IOException {
        long fd = Syscall.check(Syscall.SOCKET.call(family, type | Syscall.CLOEXEC, 0), "open " + kind);
        return new Socket((int) fd, family);
    }

    /** A UDP socket. One that is bound to {@code ::} serves IPv4 as well. A wildcard socket tells to which address each datagram came. */
    public static Socket udp(Address local) throws IOException {
        return udp(local, false);
    }

    private static Socket udp(Address local, boolean shares) throws IOException {
        Socket socket = open(local.isIpv4() ? SockAddr.INET : SockAddr.INET6, SOCK_DGRAM, "a UDP socket");
        try {
            // Every datagram fits the smallest MTU of IPv6. One that is never fragmented needs no IP id, which is dear.
            socket.set(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
            if (!local.isIpv4()) {
                socket.set(IPPROTO_IPV6, IPV6_V6ONLY, 0);
            }
            socket.set(SOL_SOCKET, SO_REUSEPORT, shares ? 1 : 0);
            if (local.isWildcard()) {
                PacketInfo.request(socket);
            }
            Memory scratch = SCRATCH.get();
            int length = SockAddr.write(scratch.bytes(), 0, local, local.isIpv4());
            Syscall.check(Syscall.BIND.call(socket.fd, scratch.address(), length), "bind UDP " + local);
            socket.port = socket.localAddress().port();
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /**
     * Opens more sockets on this one's port, and has the kernel divide the datagrams among all as {@link Steering} says.
     * This one was bound unshared, so a second copy of the node still finds its port taken.
     */
    public List<Socket> share(int others) throws IOException {
        return share(others, SteeringProgram.forSockets(others));
    }

    /** The same, divided by the core on which they arrive. So senders on this host do not contend for a socket. */
    public List<Socket> shareByCore(int others) throws IOException {
        return share(others, SteeringProgram.forCores(others + 1));
    }

    private List<Socket> share(int others, Memory program) throws IOException {
        List<Socket> opened = new ArrayList<>();
        try {
            Syscall.check(set(SOL_SOCKET, SO_REUSEPORT, 1), "share UDP port " + port);
            while (opened.size() < others) {
                opened.add(udp(localAddress(), true));
            }
            long result = Syscall.SETSOCKOPT.call(
                    fd, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program.address(), SteeringProgram.HEAD_BYTES, 0);
            Syscall.check(result, "divide UDP port " + port + " among its sockets");
            return opened;
        } catch (IOException e) {
            opened.forEach(Socket::close);
            throw e;
        } finally {
            Reference.reachabilityFence(program);
        }
    }

    public int fd() {
        return fd;
    }

    public boolean isIpv4() {
        return family == SockAddr.INET;
    }

    /** Of a UDP socket, with no system call. */
    public int port() {
        return port;
    }

    public Address localAddress() {
        Memory scratch = SCRATCH.get();
        scratch.bytes().putInt(VALUE_BYTES, VALUE_BYTES);
        Syscall.GETSOCKNAME.call(fd, scratch.address(), scratch.address() + VALUE_BYTES);
        return SockAddr.read(scratch.bytes(), 0);
    }

    /** Asks for buffers of this size each way. Without privilege, the kernel caps them and does not say so. */
    public void requestBuffers(int bytes) {
        if (set(SOL_SOCKET, SO_RCVBUFFORCE, bytes) < 0 || set(SOL_SOCKET, SO_SNDBUFFORCE, bytes) < 0) {
            set(SOL_SOCKET, SO_RCVBUF, bytes);
            set(SOL_SOCKET, SO_SNDBUF, bytes);
        }
    }

    /** Has the kernel note when each datagram comes, for {@link Messages#arrivedWallNs}. */
    public void stampArrivals() {
        ArrivalStamp.request(this);
    }

    /** What the kernel granted, in the terms of the request: it reports double, to cover its own overhead. */
    public int receiveBufferBytes() {
        return get(SOL_SOCKET, SO_RCVBUF).bytes().getInt(0) / 2;
    }

    /** How many datagrams the kernel has dropped at this socket, mostly because its buffer was full. */
    public long kernelDrops() {
        return Integer.toUnsignedLong(get(SOL_SOCKET, SO_MEMINFO).bytes().getInt(MEMINFO_DROPS * Integer.BYTES));
    }

    public long set(int level, int option, int value) {
        Memory scratch = SCRATCH.get();
        scratch.bytes().putInt(0, value);
        return Syscall.SETSOCKOPT.call(fd, level, option, scratch.address(), Integer.BYTES, 0);
    }

    /** The option's value, which is valid until this thread's next call on any socket. */
    public Memory get(int level, int option) {
        Memory scratch = SCRATCH.get();
        scratch.bytes().putInt(VALUE_BYTES, VALUE_BYTES);
        Syscall.GETSOCKOPT.call(fd, level, option, scratch.address(), scratch.address() + VALUE_BYTES, 0);
        return scratch;
    }

    @Override
    public void close() {
        Syscall.CLOSE.call(fd, 0, 0);
    }
}
