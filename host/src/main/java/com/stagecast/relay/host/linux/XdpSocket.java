package com.stagecast.relay.host.linux;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The sending half of an AF_XDP socket, for one thread. It loads no XDP program, so what the interface
 * receives is untouched. Drivers send in zero-copy mode only with such a program, so it uses copy mode.
 */
public final class XdpSocket implements AutoCloseable {
    private static final int AF_XDP = 44;
    private static final int SOCK_RAW = 3;
    private static final int SOL_XDP = 283;
    private static final int XDP_MMAP_OFFSETS = 1;
    private static final int XDP_TX_RING = 3;
    private static final int XDP_UMEM_REG = 4;
    private static final int XDP_UMEM_FILL_RING = 5;
    private static final int XDP_UMEM_COMPLETION_RING = 6;
    private static final int XDP_MAX_TX_SKB_BUDGET = 9;
    private static final short XDP_COPY = 2;
    private static final long XDP_PGOFF_TX_RING = 0x80000000L;
    private static final long XDP_UMEM_PGOFF_COMPLETION_RING = 0x180000000L;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int EBUSY = 16;
    private static final int EINVAL = 22;

    /** Enough to keep a network card busy, in 2 MiB of locked memory. */
    private static final int FRAMES = 1024;

    private static final int FRAME_BYTES = 2048;
    private static final int DESCRIPTOR_BYTES = 16;
    private static final int MAX_FRUITLESS_KICKS = 4;

    /** A ring that is shared with the kernel, and where its three parts are. */
    private record Ring(ByteBuffer bytes, int producer, int consumer, int entries) {}

    private final List<Memory> mappings = new ArrayList<>();
    private final Memory argument = Memory.allocate(32);
    private final Socket socket;
    private final ByteBuffer frames;
    private final Ring transmit;
    private final Ring completion;

    /** A stack, so that the frame which is written next is one that is still in the cache. */
    private final int[] free = new int[FRAMES];

    private int freeCount;
    private int produced;
    private int completed;

    /** Takes the first queue of the interface that no other AF_XDP socket has. */
    public XdpSocket(int interfaceIndex) throws IOException {
        socket = Socket.open(AF_XDP, SOCK_RAW, "an AF_XDP socket, which needs CAP_NET_RAW");
        try {
            socket.requestBuffers(2 * FRAMES * FRAME_BYTES);
            frames = registerFrames(FRAMES);
            for (int ring : new int[] {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, XDP_TX_RING}) {
                Syscall.check(socket.set(SOL_XDP, ring, FRAMES), "make an AF_XDP ring");
            }
            transmit = mapRing(1, FRAMES * DESCRIPTOR_BYTES, XDP_PGOFF_TX_RING);
            completion = mapRing(3, FRAMES * Long.BYTES, XDP_UMEM_PGOFF_COMPLETION_RING);
            socket.set(SOL_XDP, XDP_MAX_TX_SKB_BUDGET, FRAMES); // older kernels refuse, and send 32 to a call
            bind(interfaceIndex);
        } catch (IOException e) {
            close();
            throw e;
        }
        while (freeCount < FRAMES) {
            free[freeCount] = freeCount * FRAME_BYTES;
            freeCount++;
        }
    }

    /** Queues an Ethernet frame for {@link #kick}. Returns false if the interface still has every buffer. */
    public boolean add(byte[] frame, int offset, int length) {
        if (freeCount == 0) {
            reclaim();
            if (freeCount == 0) {
                return false;
            }
        }
        int at = free[--freeCount];
        frames.put(at, frame, offset, length);
        int entry = transmit.entries() + (produced++ & (FRAMES - 1)) * DESCRIPTOR_BYTES;
        transmit.bytes().putLong(entry, at).putInt(entry + 8, length);
        return true;
    }

    /** Has the kernel send what is queued, and returns how many the driver dropped. A busy one leaves some queued. */
    public int kick() {
        VarHandle.releaseFence();
        transmit.bytes().putInt(transmit.producer(), produced);
        int dropped = 0;
        int fruitless = 0;
        for (int taken = taken(); taken != produced && fruitless < MAX_FRUITLESS_KICKS; taken = taken()) {
            long result = Syscall.SENDTO.call(socket.fd(), 0, 0, Syscall.MSG_DONTWAIT, 0, 0);
            dropped += result == -EBUSY ? 1 : 0;
            fruitless += taken() == taken && result != -EBUSY ? 1 : 0;
            reclaim();
        }
        return dropped;
    }

    @Override
    public void close() {
        socket.close();
        mappings.forEach(mapping ->
                Syscall.MUNMAP.call(mapping.address(), mapping.bytes().capacity(), 0));
        mappings.clear();
    }

    private int taken() {
        return transmit.bytes().getInt(transmit.consumer());
    }

    private void reclaim() {
        int end = completion.bytes().getInt(completion.producer());
        VarHandle.acquireFence();
        while (completed != end) {
            int entry = completion.entries() + (completed++ & (FRAMES - 1)) * Long.BYTES;
            free[freeCount++] = (int) completion.bytes().getLong(entry);
        }
        VarHandle.releaseFence();
        completion.bytes().putInt(completion.consumer(), completed);
    }

    private ByteBuffer registerFrames(int count) throws IOException {
        Memory area = map(count * FRAME_BYTES, MAP_PRIVATE_ANONYMOUS, -1, 0);
        argument.bytes()
                .putLong(0, area.address())
                .putLong(8, (long) count * FRAME_BYTES)
                .putInt(16, FRAME_BYTES);
        Syscall.check(
                Syscall.SETSOCKOPT.call(socket.fd(), SOL_XDP, XDP_UMEM_REG, argument.address(), 32, 0),
                "lock memory for AF_XDP frames (LimitMEMLOCK)");
        return area.bytes();
    }

    /** The kernel describes its rings in the order receive, transmit, fill, completion. */
    private Ring mapRing(int index, int entriesBytes, long pageOffset) throws IOException {
        ByteBuffer offsets = socket.get(SOL_XDP, XDP_MMAP_OFFSETS).bytes();
        int at = index * 4 * Long.BYTES;
        int entries = (int) offsets.getLong(at + 16);
        Memory ring = map(entries + entriesBytes, MAP_SHARED, socket.fd(), pageOffset);
        return new Ring(ring.bytes(), (int) offsets.getLong(at), (int) offsets.getLong(at + 8), entries);
    }

    private Memory map(int size, int flags, int fd, long offset) throws IOException {
        long address =
                Syscall.check(Syscall.MMAP.call(0, size, PROT_READ_WRITE, flags, fd, offset), "map AF_XDP memory");
        mappings.add(Memory.of(MemorySegment.ofAddress(address).reinterpret(size)));
        return mappings.getLast();
    }

    private void bind(int interfaceIndex) throws IOException {
        int queue = 0;
        long result;
        do {
            argument.bytes().putShort(0, (short) AF_XDP).putShort(2, XDP_COPY).putInt(4, interfaceIndex);
            argument.bytes().putInt(8, queue++).putInt(12, 0);
            result = Syscall.BIND.call(socket.fd(), argument.address(), 16);
        } while (result == -EBUSY);
        if (result == -EINVAL && queue > 1) {
            throw new IOException(
                    "each sending thread needs a queue of its own, and all " + (queue - 1) + " are taken");
        }
        Syscall.check(result, "bind an AF_XDP socket");
    }
}
