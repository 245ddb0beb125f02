package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.secure.Session;
import java.util.Arrays;

/**
 * All that it takes to send to some seats, copied out of them and laid side by side. The kernel's work for a pass pushes
 * the seats out of the cache, and fetching each again took three misses in a row.
 */
final class Recipients {
    private static final int SESSION = 0;
    private static final int TAG_HIGH = 1;
    private static final int TAG_LOW = 2;
    private static final int WORDS = 3;

    /** How many of them have their seat on another server. */
    int standbys;

    private long[] words = new long[WORDS];
    private Address[] peers = new Address[1];

    @SuppressWarnings("unused") // keeps the compiler from dropping the loads that fetch the addresses
    private int touched;

    /** The index is at most one past the highest so far. */
    Recipients set(int index, Session session, long tagHigh, long tagLow) {
        if (index == peers.length) {
            peers = Arrays.copyOf(peers, 2 * index);
            words = Arrays.copyOf(words, 2 * index * WORDS);
        }
        peers[index] = session.peer();
        words[index * WORDS + SESSION] = session.id();
        words[index * WORDS + TAG_HIGH] = tagHigh;
        words[index * WORDS + TAG_LOW] = tagLow;
        return this;
    }

    /** Sends each of the first {@code count} its own copy of what the cipher has sealed. */
    void send(int count, Env env, AudioCipher sealed, int length) {
        int ports = 0;
        for (int i = 0; i < count; i++) {
            ports += peers[i].port(); // in a loop this short, the misses overlap
        }
        touched = ports;
        for (int i = 0, at = 0; i < count; i++, at += WORDS) {
            env.send(peers[i], sealed.copyFor(words[at + SESSION], words[at + TAG_HIGH], words[at + TAG_LOW]), length);
        }
    }
}
