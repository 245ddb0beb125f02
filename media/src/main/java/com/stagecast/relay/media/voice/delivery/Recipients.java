package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.secure.Session;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to send to some seats, copied out of them and laid side by side. The kernel's work for a pass pushes
 * the seats out of the cache, and fetching each again took three misses in a row.
 */
final class Recipients implements Copies {
    private static final int SESSION = 0;
    private static final int TAG_HIGH = 1;
    private static final int TAG_LOW = 2;
    private static final int WORDS = 3;

    /** How many of them have their seat on another server. */
    int standbys;

    boolean readCompact;

    private long[] words = new long[WORDS];
    private long[] routeNotes = new long[1];
    private Address[] peers = new Address[1];
    private @Nullable AudioCipher sealed;
    private int count;
    private int length;

    /** The index is at most one past the highest so far. */
    Recipients set(int index, Session session, long tagHigh, long tagLow) {
        if (index == peers.length) {
            peers = Arrays.copyOf(peers, 2 * index);
            routeNotes = Arrays.copyOf(routeNotes, 2 * index);
            words = Arrays.copyOf(words, 2 * index * WORDS);
        }
        peers[index] = session.peer();
        routeNotes[index] = 0;
        words[index * WORDS + SESSION] = session.id();
        words[index * WORDS + TAG_HIGH] = tagHigh;
        words[index * WORDS + TAG_LOW] = tagLow;
        return this;
    }

    /** Sends each of the first so many its own copy of what the cipher has sealed. */
    void send(int howMany, Env env, AudioCipher cipher, int datagramLength) {
        count = howMany;
        sealed = cipher;
        length = datagramLength;
        env.sendCopies(this);
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public int length() {
        return length;
    }

    @Override
    public Address to(int index) {
        return peers[index];
    }

    @Override
    public byte[] copy(int index) {
        int at = index * WORDS;
        return Objects.requireNonNull(sealed).copyFor(words[at + SESSION], words[at + TAG_HIGH], words[at + TAG_LOW]);
    }

    @Override
    public long[] routeNotes() {
        return routeNotes;
    }
}
