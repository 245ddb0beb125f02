package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.server.config.Table;
import java.util.EnumMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What a listener listens with. */
public enum Client {
    SDK,
    /** A stock WebRTC player. */
    WHEP,
    /** The browser client, where UDP is blocked. */
    WEBSOCKET,
    /** The browser client, where it is not. */
    WEBRTC;

    public boolean getsRtp() {
        return this == WHEP || this == WEBRTC;
    }

    /** How many TCP connections it keeps. */
    public int sockets() {
        return switch (this) {
            case SDK, WHEP -> 0;
            case WEBRTC -> 1;
            case WEBSOCKET -> 2;
        };
    }

    /** The share of listeners who use each. */
    public record Mix(Map<Client, Double> shares) {
        private static final String KEY = "listener_clients";

        public boolean has(Client client) {
            return shares.containsKey(client);
        }

        public boolean hasBrowsers() {
            return shares.keySet().stream().anyMatch(client -> client != SDK);
        }

        public boolean hasRtp() {
            return shares.keySet().stream().anyMatch(Client::getsRtp);
        }

        /** The TCP connections that a listener keeps, on average. */
        public double sockets() {
            return shares.entrySet().stream()
                    .mapToDouble(share -> share.getKey().sockets() * share.getValue())
                    .sum();
        }

        public Client draw(RandomGenerator random) {
            return Shares.draw(shares.entrySet().stream().toList(), Map.Entry::getValue, random)
                    .getKey();
        }

        static Mix read(Table in) {
            Map<Client, Double> shares = in.table(KEY, table -> {
                Map<Client, Double> each = new EnumMap<>(Client.class);
                table.keys().forEach(name -> each.put(table.choice(name, name, Client.class), table.share(name)));
                return each;
            });
            Shares.check(in, KEY, shares.values());
            shares.values().removeIf(share -> share == 0);
            return new Mix(shares.isEmpty() ? Map.of(SDK, 1.0) : shares);
        }
    }
}
