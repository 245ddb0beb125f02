package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A batch of datagrams for {@code sendmmsg} or {@code recvmmsg}; each instance serves one direction and one thread.
 * The headers come first, and then for each datagram:
 *
 * <pre>| iovec 16 | peer's sockaddr 32 | ArrivalStamp, if asked for, and PacketInfo 72 | payload |</pre>
 */
public final class Messages {
    public static final int CAPACITY = 64;

    /** One more than any datagram may have, so that a longer one shows. */
    private static final int PAYLOAD_BYTES = Datagram.MAX_BYTES + 1;

    private static final int HEADER_BYTES = 64;
    private static final int MSG_NAMELEN = 8;
    private static final int MSG_IOV = 16;
    private static final int MSG_IOVLEN = 24;
    private static final int MSG_CONTROL = 32;
    private static final int MSG_CONTROLLEN = 40;
    private static final int MSG_LEN = 56;

    private static final int IOV_LEN = 8;
    private static final int PEER = 16;
    private static final int CONTROL = 48;
    private static final int CONTROL_BYTES = ArrivalStamp.BYTES + PacketInfo.MAX_BYTES;
    private static final int PAYLOAD = CONTROL + CONTROL_BYTES;
    private static final int SLOT_BYTES = 1408;

    private final int capacity;
    private final Memory memory;
    private final ByteBuffer bytes;
    /** Frames come from the same few senders, whose addresses need not be allocated again. */
    private final @Nullable Address[] recentPeers = new Address[1024];

    private Address lastLocal = new Address(0, 0, 0);
    private int count;

    public Messages() {
        this(CAPACITY);
    }

    public Messages(int capacity) {
        this.capacity = capacity;
        memory = Memory.allocate(capacity * (HEADER_BYTES + SLOT_BYTES));
        bytes = memory.bytes();
        for (int i = 0; i < capacity; i++) {
            int header = i * HEADER_BYTES;
            long slot = memory.address() + slot(i);
            bytes.putLong(header, slot + PEER).putLong(header + MSG_IOV, slot).putLong(header + MSG_IOVLEN, 1);
            bytes.putLong(header + MSG_CONTROL, slot + CONTROL);
            bytes.putLong(slot(i), slot + PAYLOAD).putLong(slot(i) + IOV_LEN, PAYLOAD_BYTES);
            makeRoomToReceive(i);
        }
    }

    /** Takes what has arrived, without waiting, and returns how many. */
    public int receive(int fd) {
        for (int i = 0; i < count; i++) {
            makeRoomToReceive(i);
        }
        long result = Syscall.RECVMMSG.call(fd, memory.address(), capacity, Syscall.MSG_DONTWAIT, 0, 0);
        count = (int) Math.max(0, result);
        return count;
    }

    /** Copies a received datagram and returns its length, or -1 if it is longer than the protocol allows. */
    public int read(int index, byte[] into) {
        int length = bytes.getInt(index * HEADER_BYTES + MSG_LEN);
        if (length > Datagram.MAX_BYTES) {
            return -1;
        }
        bytes.get(slot(index) + PAYLOAD, into, 0, length);
        return length;
    }

    public Address peer(int index) {
        return SockAddr.read(bytes, slot(index) + PEER, recentPeers, null);
    }

    /** The same, with the {@link Address#via} that an answer needs, unless that is what the kernel would choose. */
    public Address caller(int index, @Nullable Address defaultSource) {
        Address via = null;
        if (controlBytes(index) > stampBytes(index)) {
            lastLocal = PacketInfo.read(bytes, slot(index) + CONTROL + stampBytes(index), lastLocal);
            via = lastLocal.equals(defaultSource) ? null : lastLocal;
        }
        return SockAddr.read(bytes, slot(index) + PEER, recentPeers, via);
    }

    /** To which of the host's addresses a datagram came, on a socket that is bound to 0.0.0.0. */
    public int localIp(int index) {
        return PacketInfo.readIpv4(bytes, slot(index) + CONTROL + stampBytes(index));
    }

    /** When a datagram reached this host, in Unix time, or 0 unless its socket {@link Socket#stampArrivals stamps them}. */
    public long arrivedWallNs(int index) {
        return stampBytes(index) == 0 ? 0 : ArrivalStamp.readWallNs(bytes, slot(index) + CONTROL);
    }

    private int stampBytes(int index) {
        return controlBytes(index) > 0 && ArrivalStamp.isAt(bytes, slot(index) + CONTROL) ? ArrivalStamp.BYTES : 0;
    }

    private long controlBytes(int index) {
        return bytes.getLong(index * HEADER_BYTES + MSG_CONTROLLEN);
    }

    public int count() {
        return count;
    }

    /** Adds a datagram to send. The batch must not be full, and an IPv4 socket needs an IPv4 peer. */
    public void add(Address to, boolean ipv4Socket, byte[] datagram, int offset, int length) {
        int header = count * HEADER_BYTES;
        int slot = slot(count++);
        bytes.putInt(header + MSG_NAMELEN, SockAddr.write(bytes, slot + PEER, to, ipv4Socket));
        Address via = to.via();
        bytes.putLong(header + MSG_CONTROLLEN, via == null ? 0 : PacketInfo.write(bytes, slot + CONTROL, via));
        bytes.putLong(slot + IOV_LEN, length).put(slot + PAYLOAD, datagram, offset, length);
    }

    /** Chooses from which of the host's IPv4 addresses the datagram that was added last goes. */
    public void sendLastFrom(int localIp) {
        int length = PacketInfo.writeIpv4(bytes, slot(count - 1) + CONTROL, localIp);
        bytes.putLong((count - 1) * HEADER_BYTES + MSG_CONTROLLEN, length);
    }

    /** Empties the batch without waiting, and returns how many the kernel refused. A refusal holds up no other. */
    public int send(Socket socket) {
        int refused = 0;
        int next = 0;
        while (next < count) {
            long first = memory.address() + (long) next * HEADER_BYTES;
            long sent = Syscall.SENDMMSG.call(socket.fd(), first, count - next, Syscall.MSG_DONTWAIT, 0, 0);
            if (sent > 0) {
                next += (int) sent;
            } else {
                next++;
                refused++;
            }
        }
        count = 0;
        return refused;
    }

    private void makeRoomToReceive(int index) {
        bytes.putInt(index * HEADER_BYTES + MSG_NAMELEN, SockAddr.MAX_BYTES);
        bytes.putLong(index * HEADER_BYTES + MSG_CONTROLLEN, CONTROL_BYTES);
    }

    private int slot(int index) {
        return capacity * HEADER_BYTES + index * SLOT_BYTES;
    }
}
