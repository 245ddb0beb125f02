package com.stagecast.relay.sdk;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Asks the present network for a name. A JVM keeps each answer for 30 s and each failure for 10 s, whatever becomes of the network.
 * It files them by their spelling, and DNS ignores case, so each question here spells its name in another way.
 */
final class UncachedNames implements Relay.Resolver {
    static final Relay.Resolver OF_PLATFORM = new UncachedNames(InetAddress::getAllByName);

    private final Relay.Resolver platform;
    private final AtomicInteger questions = new AtomicInteger();

    UncachedNames(Relay.Resolver platform) {
        this.platform = platform;
    }

    @Override
    public InetAddress[] addressesOf(String host) throws UnknownHostException {
        try {
            return platform.addressesOf(respelled(host, questions.incrementAndGet()));
        } catch (UnknownHostException e) { // musl's hosts file and an address's interface mind the case
            return platform.addressesOf(host);
        }
    }

    /** Each bit of the number makes one letter a capital. */
    private static String respelled(String host, int number) {
        char[] letters = host.toCharArray();
        for (int i = 0, bits = number; i < letters.length; i++) {
            if (letters[i] >= 'a' && letters[i] <= 'z') {
                letters[i] = (bits & 1) == 0 ? letters[i] : Character.toUpperCase(letters[i]);
                bits >>>= 1;
            }
        }
        return new String(letters);
    }
}
