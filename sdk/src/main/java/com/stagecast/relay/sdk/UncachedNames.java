package com.stagecast.relay.sdk;

import com.stagecast.relay.sdk.run.Nat64;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Asks the present network for a name. A JVM keeps each answer for 30 s and each failure for 10 s, whatever becomes of the network.
 * It files them by their spelling, and DNS ignores case, so each question here spells its name in another way.
 */
final class UncachedNames implements Relay.Resolver {
    static final Relay.Resolver OF_PLATFORM =
            new UncachedNames(InetAddress::getAllByName, UncachedNames::deviceHasIpv6);

    private final Relay.Resolver platform;
    private final BooleanSupplier hasIpv6;
    private final AtomicInteger questions = new AtomicInteger();

    UncachedNames(Relay.Resolver platform, BooleanSupplier hasIpv6) {
        this.platform = platform;
        this.hasIpv6 = hasIpv6;
    }

    @Override
    public InetAddress[] addressesOf(String host) throws UnknownHostException {
        try {
            return platform.addressesOf(respelled(host, questions.incrementAndGet()));
        } catch (UnknownHostException e) {
            // Some hosts files mind the case, as does an address's interface. A failure of the true spelling would be
            // kept into the
            // next network, so it is not spent on a search for a NAT64 that the device could not reach.
            if (host.equals(Nat64.WELL_KNOWN_NAME) && !hasIpv6.getAsBoolean()) {
                throw e;
            }
            return platform.addressesOf(host);
        }
    }

    /** True if the platform does not say. */
    private static boolean deviceHasIpv6() {
        try {
            for (NetworkInterface each : Collections.list(NetworkInterface.getNetworkInterfaces())) {
                for (InetAddress address : Collections.list(each.getInetAddresses())) {
                    if (address instanceof Inet6Address
                            && !address.isLoopbackAddress()
                            && !address.isLinkLocalAddress()) {
                        return true;
                    }
                }
            }
            return false;
        } catch (SocketException | RuntimeException unknown) { // Android may hide its interfaces
            return true;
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
