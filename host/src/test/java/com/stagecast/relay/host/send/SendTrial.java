package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Memory;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.host.linux.Syscall;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.stream.IntStream;

/**
 * Times ways to send 130 bytes to each of 2,000 ports of 192.0.2.2 (02:00:00:00:00:02) through the veth a0, on x86-64.
 * Usage: SendTrial sendmmsg|ipid|nio|connected|uring|packet|xdp SECONDS.
 */
public final class SendTrial {
    private static final int LISTENERS = 2000;
    private static final int BATCH = 50;
    private static final byte[] PAYLOAD = new byte[130];
    private static final Address FROM = Address.ipv4(0xc0000201, 9000);
    private static final Address[] TO = IntStream.range(0, LISTENERS)
            .mapToObj(i -> Address.ipv4(0xc0000202, 10_000 + i))
            .toArray(Address[]::new);
    private static final ValueLayout L = ValueLayout.JAVA_LONG;
    private static final MethodHandle RAW = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(L, L, L, L, L, L, L, L));

    private interface Way {
        void send(int first) throws Throwable;
    }

    private SendTrial() {}

    public static void main(String[] args) throws Throwable {
        Way way = switch (args[0]) {
            case "sendmmsg" -> outlet(Sending.UDP, Socket.udp(FROM));
            case "ipid" -> {
                Socket socket = Socket.udp(FROM);
                socket.set(0, 10, 1);
                yield outlet(Sending.UDP, socket);
            }
            case "xdp" -> outlet(Sending.xdp("a0"), Socket.udp(FROM));
            case "nio" -> nio(false);
            case "connected" -> nio(true);
            case "uring" -> uring();
            default -> packet();
        };
        long sent = run(way, 1);
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long measured = run(way, Integer.parseInt(args[1]));
        long cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        System.out.printf("%s sent=%d cpu_us_per_datagram=%.2f%n", args[0], sent + measured, cpuNs / 1e3 / measured);
    }

    private static long run(Way way, int seconds) throws Throwable {
        long sent = 0;
        for (long endNs = System.nanoTime() + seconds * 1_000_000_000L; System.nanoTime() < endNs; sent += BATCH) {
            way.send((int) (sent % LISTENERS));
        }
        return sent;
    }

    private static Way outlet(Sending sending, Socket socket) throws IOException {
        Outlet outlet = sending.open(socket, new Counters());
        return first -> {
            for (int i = first; i < first + BATCH; i++) {
                outlet.send(TO[i], PAYLOAD, 0, PAYLOAD.length);
            }
            outlet.flush();
        };
    }

    private static Way nio(boolean connected) throws IOException {
        DatagramChannel[] channels = new DatagramChannel[LISTENERS];
        var addresses = IntStream.range(0, LISTENERS)
                .mapToObj(i -> TO[i].toSocketAddress())
                .toList();
        for (int i = 0; i < (connected ? LISTENERS : 1); i++) {
            channels[i] = DatagramChannel.open(java.net.StandardProtocolFamily.INET);
            if (connected) {
                channels[i].connect(addresses.get(i));
            }
        }
        ByteBuffer bytes = ByteBuffer.allocateDirect(PAYLOAD.length);
        return first -> {
            for (int i = first; i < first + BATCH; i++) {
                channels[connected ? i : 0].send(bytes.clear().put(PAYLOAD).flip(), addresses.get(i));
            }
        };
    }

    /** Each slot has an mmsghdr at 0 of its own row, and its iovec, address and bytes further on. */
    private static Memory headers(boolean named) {
        Memory memory = Memory.allocate(BATCH * 512);
        for (int i = 0; i < BATCH; i++) {
            long slot = memory.address() + slot(i);
            memory.bytes().putLong(i * 64, named ? slot + 16 : 0).putInt(i * 64 + 8, named ? 16 : 0);
            memory.bytes().putLong(i * 64 + 16, slot).putLong(i * 64 + 24, 1).putLong(slot(i), slot + 32);
        }
        return memory;
    }

    private static int slot(int index) {
        return BATCH * 64 + index * 256;
    }

    private static Way packet() throws IOException {
        Socket socket = Socket.open(17, 3, "an AF_PACKET socket");
        NetworkInterface device = NetworkInterface.getByName("a0");
        socket.set(263, 20, 1); // PACKET_QDISC_BYPASS
        Memory link = Memory.allocate(20);
        link.bytes().putShort(0, (short) 17).putInt(4, device.getIndex());
        Syscall.check(Syscall.BIND.call(socket.fd(), link.address(), 20), "bind");
        Memory memory = headers(false);
        EthernetFrame frame = new EthernetFrame(device.getHardwareAddress(), FROM.port());
        return first -> {
            for (int i = 0; i < BATCH; i++) {
                int length = frame.wrap(0x020000000002L, FROM, TO[first + i], PAYLOAD, 0, PAYLOAD.length);
                memory.bytes().putLong(slot(i) + 8, length).put(slot(i) + 32, frame.bytes(), 0, length);
            }
            Syscall.check(Syscall.SENDMMSG.call(socket.fd(), memory.address(), BATCH), "send");
        };
    }

    private static Way uring() throws Throwable {
        Socket socket = Socket.udp(FROM);
        Memory parameters = Memory.allocate(120);
        ByteBuffer offsets =
                parameters.bytes().putInt(8, 1 << 16 | 1 << 12 | 1 << 13); // NO_SQARRAY, one issuer, deferred
        long ring = Syscall.check(
                (long) RAW.invokeExact(425L, 64L, parameters.address(), 0L, 0L, 0L, 0L), "set up io_uring");
        ByteBuffer rings = map(ring, 0);
        ByteBuffer entries = map(ring, 0x10000000L);
        Memory memory = headers(true);
        return first -> {
            int tail = rings.getInt(offsets.getInt(44));
            for (int i = 0; i < BATCH; i++) {
                memory.bytes().putLong(slot(i) + 8, PAYLOAD.length).put(slot(i) + 32, PAYLOAD);
                memory.bytes().putShort(slot(i) + 16, (short) 2).putShort(slot(i) + 18, Short.reverseBytes((short)
                        TO[first + i].port()));
                memory.bytes().putInt(slot(i) + 20, Integer.reverseBytes((int) TO[first + i].low()));
                int at = (tail++ & 63) * 64;
                entries.put(at, (byte) 9)
                        .put(at + 1, (byte) 0x40)
                        .putInt(at + 4, socket.fd()); // SENDMSG, no completion
                entries.putLong(at + 16, memory.address() + i * 64L).putInt(at + 24, 1);
            }
            rings.putInt(offsets.getInt(44), tail);
            Syscall.check((long) RAW.invokeExact(426L, ring, (long) BATCH, 0L, 1L, 0L, 0L), "submit");
        };
    }

    private static ByteBuffer map(long fd, long offset) throws IOException {
        long address = Syscall.check(Syscall.MMAP.call(0, 4096, 3, 1, fd, offset), "map a ring");
        return Memory.of(MemorySegment.ofAddress(address).reinterpret(4096)).bytes();
    }
}
