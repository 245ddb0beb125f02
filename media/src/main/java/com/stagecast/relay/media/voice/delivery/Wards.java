package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.roll.Absences;
import com.stagecast.relay.protocol.env.Env;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The listeners that this server stands by for, in waves by the server that they sit on. While that one is absent its
 * waves play, unasked. So a failover costs no request, and no more work than the audio itself.
 */
public final class Wards implements Absences.Watcher {
    private final Env env;
    private final Set<String> absent = new HashSet<>();
    private final Map<String, Set<Wave>> byServer = new HashMap<>();

    public Wards(Env env) {
        this.env = env;
    }

    void add(Wave wave) {
        byServer.computeIfAbsent(wave.behind, _ -> new LinkedHashSet<>()).add(wave);
        wave.plays = absent.contains(wave.behind);
    }

    void remove(Wave wave) {
        byServer.computeIfPresent(wave.behind, (_, waves) -> waves.remove(wave) && waves.isEmpty() ? null : waves);
    }

    @Override
    public void onAbsent(String server, long owedSinceNs) {
        absent.add(server);
        wavesOf(server).forEach(wave -> wave.conductor.start(wave, owedSinceNs, env.nowNs()));
    }

    @Override
    public void onPresent(String server, boolean restarted) {
        absent.remove(server);
        wavesOf(server).forEach(wave -> {
            wave.onServerBack(restarted, env.nowNs());
            wave.conductor.stop(wave);
        });
    }

    private List<Wave> wavesOf(String server) {
        return List.copyOf(byServer.getOrDefault(server, Set.of()));
    }
}
