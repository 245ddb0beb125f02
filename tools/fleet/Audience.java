import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.listen.ListenerStats;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.server.ClusterDir;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Takes a cluster's folder, a room and a number of listeners. It answers each line with what they heard since the last. */
public final class Audience {
    public static void main(String[] args) throws Exception {
        ClusterDir dir = new ClusterDir(Path.of(args[0]));
        String room = args[1];
        Speaker speaker = Speaker.connect(
                dir.relayUrl(), token(dir, "caster", room, Claims.Access.SPEAKER), new SpeakerEvents() {});
        Executors.newSingleThreadScheduledExecutor()
                .scheduleAtFixedRate(() -> speaker.send(new byte[80], 20_000), 0, 20, TimeUnit.MILLISECONDS);
        AtomicLong worstGapNs = new AtomicLong();
        List<Listener> fans = new ArrayList<>();
        for (int i = 0; i < Integer.parseInt(args[2]); i++) {
            AtomicLong heardNs = new AtomicLong();
            fans.add(Listener.join(dir.relayUrl(), token(dir, "fan-" + i, room, Claims.Access.LISTENER), _ -> {
                long beforeNs = heardNs.getAndSet(System.nanoTime());
                worstGapNs.accumulateAndGet(beforeNs == 0 ? 0 : heardNs.get() - beforeNs, Math::max);
            }));
        }
        long lostBefore = 0;
        while (IO.readln() != null) {
            List<ListenerStats> stats = fans.stream().map(Listener::stats).toList();
            long lost = stats.stream().mapToLong(ListenerStats::lost).sum();
            long hearing = stats.stream()
                    .filter(each -> each.played() > 0 && each.silentNs() < 500_000_000)
                    .count();
            IO.println("%d of %d hear, %d frames lost, worst gap %d ms"
                    .formatted(hearing, fans.size(), lost - lostBefore, worstGapNs.getAndSet(0) / 1_000_000));
            lostBefore = lost;
        }
        System.exit(0);
    }

    private static String token(ClusterDir dir, String name, String room, Claims.Access access) throws Exception {
        long nowMs = System.currentTimeMillis();
        return dir.minter().mint(new Claims(name, room, access, nowMs, nowMs + 3_600_000));
    }
}
