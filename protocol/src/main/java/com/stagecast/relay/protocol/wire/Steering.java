package com.stagecast.relay.protocol.wire;

import java.util.Random;

/**
 * Which of the sockets on a role's port gets a datagram. It goes by the number that follows the datagram's type, so a
 * client needs to know nothing of it, and keeps its socket when its address changes.
 *
 * <p>Socket 0 is for links between nodes. Their numbers start with a mark, which is followed by the socket's index.
 * All other numbers are spread over the other sockets.
 */
public final class Steering {
    public static final int NODES = 0;

    /** The first three bytes of a number that names its socket. */
    public static final int MARK = 0xd94e0d;

    private Steering() {}

    /** A fresh number whose datagrams go to the given socket. */
    public static long idFor(int socket, Random random) {
        return (long) MARK << 40 | (long) socket << 32 | random.nextLong() >>> 32;
    }

    /** A fresh number for a client. */
    public static long clientId(Random random) {
        long id = random.nextLong();
        return isMarked(id) ? ~id : id;
    }

    /** The socket's index, from 0 to {@code others}. It reads nothing out of the datagram. */
    public static int socketOf(Reader datagram, int others) {
        if (datagram.remaining() < 1 + Long.BYTES) {
            return 1;
        }
        long id = 0;
        for (int i = 1; i <= Long.BYTES; i++) {
            id = id << 8 | (datagram.array()[datagram.position() + i] & 0xff);
        }
        return isMarked(id) ? ((int) (id >>> 32) & 0xff) % (others + 1) : 1 + (int) ((id & 0xffffffffL) % others);
    }

    /** Whether the number is one that names its socket, as those of links do. */
    public static boolean isMarked(long id) {
        return id >>> 40 == MARK;
    }
}
