package com.stagecast.relay.clib;

import com.stagecast.relay.clib.core.Host;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.secure.Aead;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.bouncycastle.util.Pack;

/** Damages datagrams with a seed. It borrows the clients' own keys from the core, so that the damage gets past their ciphers. */
final class Forger {
    private static final long[] EDGES = {
        0, 1, 127, 128, 0xffff, Integer.MAX_VALUE, 1L << 31, 1L << 32, 1L << 53, Long.MAX_VALUE
    };

    int sealed;
    int audio;

    private final Random random;
    private final Set<Session> sessions = new HashSet<>();
    private final Set<AudioKeys> audioKeys = new HashSet<>();

    Forger(long seed) {
        random = new Random(seed);
    }

    void borrowKeysFrom(Object root) throws ReflectiveOperationException {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Object> left = new ArrayList<>(List.of(root));
        while (!left.isEmpty()) {
            switch (left.removeLast()) {
                case Session session -> sessions.add(session);
                case AudioKeys keys -> audioKeys.add(keys);
                case Map<?, ?> map -> left.addAll(map.values());
                case Collection<?> items -> left.addAll(items);
                case Object[] items -> left.addAll(Arrays.asList(items));
                case Object ours
                when ours.getClass().getName().startsWith("com.stagecast")
                        && !(ours instanceof Host)
                        && seen.add(ours) -> {
                    for (Field field : ours.getClass().getDeclaredFields()) {
                        field.setAccessible(true);
                        left.add(Modifier.isStatic(field.getModifiers()) ? null : field.get(ours));
                    }
                }
                case null, default -> {}
            }
        }
    }

    /** Replaces a short stretch by an extreme number or by noise, or cuts the end off, and perhaps goes on. */
    byte[] damage(byte[] bytes) {
        int at = random.nextInt(1 + (random.nextBoolean() ? bytes.length : Math.min(bytes.length, 24)));
        int resume = random.nextInt(12) == 0 ? bytes.length : Math.min(bytes.length, at + random.nextInt(4));
        Writer out = new Writer().raw(bytes, 0, at);
        if (random.nextBoolean()) {
            out.varint(EDGES[random.nextInt(EDGES.length)]);
        } else {
            out.raw(Keys.random(random, Math.min(3, resume - at)));
        }
        byte[] damaged = out.raw(bytes, resume, bytes.length - resume).toBytes();
        return random.nextInt(3) == 0 ? damage(damaged) : damaged;
    }

    /** The datagram with its contents damaged, as authentic as it was if a key is known. The clocks are its possible senders'. */
    byte[] forge(byte[] datagram, long[] clocksUs) {
        byte[] forged = switch (datagram[0]) {
            case Datagram.SEALED -> forgeSealed(datagram);
            case Datagram.AUDIO -> forgeAudio(datagram, clocksUs);
            default -> null;
        };
        return forged == null ? damage(datagram) : forged;
    }

    private byte[] forgeSealed(byte[] datagram) {
        Reader in = new Reader(datagram);
        Writer out = new Writer().u8(in.u8()).u64(in.u64());
        long counter = in.u64();
        Writer plain = new Writer();
        for (Session session : sessions) {
            byte[] key = receiveKeyOf(session);
            if (Aead.open(key, counter, in, plain)) {
                byte[] damaged = damage(plain.toBytes());
                Aead.seal(key, counter, out.u64(counter), damaged, damaged.length);
                sealed++;
                return out.toBytes();
            }
        }
        return null;
    }

    private byte[] forgeAudio(byte[] datagram, long[] clocksUs) {
        AudioCipher cipher = new AudioCipher();
        for (AudioKeys keys : audioKeys) {
            for (long clockUs : clocksUs) {
                Reader body = cipher.open(keys, clockUs, new Reader(datagram));
                if (body != null) {
                    byte[] damaged = damage(body.raw(body.remaining()));
                    int length = cipher.seal(
                            keys.room(),
                            cipher.stampUs(),
                            new Writer().raw(damaged, 0, Math.min(damaged.length, AudioCipher.MAX_BODY_BYTES)));
                    audio++;
                    return Arrays.copyOf(cipher.copyFor(datagram[1], keys.tagHigh(), keys.tagLow()), length);
                }
            }
        }
        return null;
    }

    private static byte[] receiveKeyOf(Session session) {
        long[] words = new long[4];
        try {
            for (int i = 0; i < words.length; i++) {
                Field field = Session.class.getDeclaredField("receiveKey" + i);
                field.setAccessible(true);
                words[i] = field.getLong(session);
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("a session keeps its key elsewhere now", e);
        }
        return Pack.longToLittleEndian(words);
    }
}
