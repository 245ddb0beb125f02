package com.stagecast.relay.clib.core;

import com.stagecast.relay.sdk.Relay;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Has the host look names up, and then answers for them without blocking. */
final class HostResolver implements Relay.Resolver {
    private static final int ADDRESS_BYTES = 16;

    private final Services host;
    private final Map<Long, Consumer<byte[]>> awaited = new HashMap<>();
    private Map<String, byte[]> atHand = Map.of();
    private long lookUps;

    HostResolver(Services host) {
        this.host = host;
    }

    /** The names must differ. Their answers are known only while the work runs. */
    void lookUp(List<String> names, Runnable work) {
        Map<String, byte[]> answers = new HashMap<>();
        for (String name : names) {
            awaited.put(++lookUps, addresses -> {
                answers.put(name, addresses);
                if (answers.size() == names.size()) {
                    atHand = answers;
                    work.run();
                    atHand = Map.of();
                }
            });
            if (host.ask(Service.LOOK_UP, name, lookUps) == 0) {
                onResolved(lookUps, new byte[0]);
            }
        }
    }

    void onResolved(long lookUp, byte[] addresses) {
        Objects.requireNonNull(awaited.remove(lookUp)).accept(addresses);
    }

    @Override
    public InetAddress[] addressesOf(String name) throws UnknownHostException {
        byte[] found = atHand.get(name);
        if (found == null || found.length == 0) {
            throw new UnknownHostException(name);
        }
        InetAddress[] addresses = new InetAddress[found.length / ADDRESS_BYTES];
        for (int i = 0; i < addresses.length; i++) {
            addresses[i] =
                    InetAddress.getByAddress(Arrays.copyOfRange(found, i * ADDRESS_BYTES, (i + 1) * ADDRESS_BYTES));
        }
        return addresses;
    }
}
