import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.listen.ListenerStats;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * The rehearsal's listeners. Its arguments are a cluster's folder and a room.
 * Each line of input is a number of listeners to add. It answers with how many hear now; then,
 * since its last answer, the frames that they lost, their worst gap in ms, and the longest in ms that this process
 * stood still; and last, how many frames have ever come twice or out of order, and the Unix time in ms of the last.
 */
public final class Audience {
    private static final long MS = 1_000_000;
    private static final Comparator<Frame> IN_ORDER =
            Comparator.comparingLong(Frame::grant).thenComparingLong(Frame::sequence);

    private final List<Listener> fans = new ArrayList<>();
    private final AtomicLong worstGapNs = new AtomicLong();
    private final AtomicLong worstStallMs = new AtomicLong();
    private final AtomicLong repeats = new AtomicLong();
    private final AtomicLong heardAtMs = new AtomicLong();
    private long lostBefore;

    void main(String[] args) throws Exception {
        String url = Files.readString(Path.of(args[0], "relay.url")).strip();
        String key = Files.readString(Path.of(args[0], "secrets/token.jwk"));
        Thread.ofPlatform().daemon().start(this::watchForStalls);
        for (String line = IO.readln(); line != null; line = IO.readln()) {
            for (int more = Integer.parseInt(line); more > 0; more--) {
                join(url, token(key, "fan-" + fans.size(), args[1]));
                Thread.sleep(5);
            }
            report();
        }
    }

    private void join(String url, String token) throws Exception {
        AtomicLong heardNs = new AtomicLong();
        AtomicReference<Frame> last = new AtomicReference<>();
        fans.add(Listener.join(url, token, frame -> {
            Frame before = last.getAndSet(frame);
            if (before != null && IN_ORDER.compare(before, frame) >= 0) {
                repeats.incrementAndGet();
            }
            heardAtMs.set(System.currentTimeMillis());
            long beforeNs = heardNs.getAndSet(System.nanoTime());
            worstGapNs.accumulateAndGet(beforeNs == 0 ? 0 : heardNs.get() - beforeNs, Math::max);
        }));
    }

    private void report() {
        List<ListenerStats> stats = fans.stream().map(Listener::stats).toList();
        long lost = stats.stream().mapToLong(ListenerStats::lost).sum();
        long hearing = stats.stream()
                .filter(each -> each.played() > 0 && each.silentNs() < 200 * MS)
                .count();
        long gapMs = worstGapNs.getAndSet(0) / MS;
        long stallMs = worstStallMs.getAndSet(0);
        IO.println("%d %d %d %d %d %d"
                .formatted(hearing, lost - lostBefore, gapMs, stallMs, repeats.get(), heardAtMs.get()));
        lostBefore = lost;
    }

    /** By the wall clock, which alone shows that a virtual machine was paused. */
    private void watchForStalls() {
        for (long beforeMs = System.currentTimeMillis(); ; ) {
            LockSupport.parkNanos(MS);
            long nowMs = System.currentTimeMillis();
            worstStallMs.accumulateAndGet(Math.abs(nowMs - beforeMs), Math::max);
            beforeMs = nowMs;
        }
    }

    /** Mints as a backend does, by docs/tokens.md. */
    private static String token(String jwk, String name, String room) throws GeneralSecurityException {
        String header = "{\"alg\":\"EdDSA\",\"kid\":\"%s\"}".formatted(field(jwk, "kid"));
        String claims = "{\"sub\":\"%s\",\"room\":\"%s\",\"role\":\"listener\",\"exp\":%d}"
                .formatted(name, room, Instant.now().getEpochSecond() + 3_600);
        String signed = base64(header.getBytes(UTF_8)) + "." + base64(claims.getBytes(UTF_8));
        byte[] secret = Base64.getUrlDecoder().decode(field(jwk, "d"));
        Signature signature = Signature.getInstance("Ed25519");
        signature.initSign(KeyFactory.getInstance("Ed25519")
                .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, secret)));
        signature.update(signed.getBytes(UTF_8));
        return signed + "." + base64(signature.sign());
    }

    private static String field(String json, String name) {
        return Pattern.compile("\"" + name + "\"\\s*:\\s*\"([^\"]*)")
                .matcher(json)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    private static String base64(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
