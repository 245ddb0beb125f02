package com.stagecast.relay.raft;

import com.stagecast.relay.core.log.Fellows;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link Fellows} over the members' own connections. Calls may block, so each runs on a virtual thread. */
final class Consultations implements Fellows {
    private static final Logger LOG = LoggerFactory.getLogger(Consultations.class);
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private final Env env;
    private final Setup setup;
    private final Supplier<@Nullable Engine> running;
    private @Nullable Supplier<byte[]> report;

    Consultations(Env env, Setup setup, Supplier<@Nullable Engine> running) {
        this.env = env;
        this.setup = setup;
        this.running = running;
    }

    @Override
    public void answerWith(Supplier<byte[]> newReport) {
        report = newReport;
    }

    @Override
    public boolean lacks(String node) {
        Engine engine = running.get();
        return engine != null
                && engine.members().stream().noneMatch(member -> member.name().equals(node));
    }

    @Override
    public boolean lists(String node) {
        return running.get() != null && !lacks(node);
    }

    @Override
    public void poll(BiConsumer<String, byte[]> onReport) {
        Engine engine = running.get();
        if (engine == null) {
            return;
        }
        for (Member fellow : engine.fellows()) {
            Thread.startVirtualThread(() -> engine.census
                    .call(fellow, Call.REPORT, setup.name(), PATIENCE)
                    .join()
                    .ifPresent(bytes -> env.post(() -> onReport.accept(fellow.name(), bytes))));
        }
    }

    @Override
    public void handOver(List<String> heirs) {
        Engine engine = running.get();
        if (engine != null) {
            Thread.startVirtualThread(() -> heirs.stream()
                    .filter(heir -> canLead(engine, heir))
                    .findFirst()
                    .ifPresent(heir -> handOver(engine, heir)));
        }
    }

    /** One that lags would hand back for its slow disk, and one without a majority would only unseat us. */
    private boolean canLead(Engine engine, String heir) {
        List<Member> member = engine.fellows().stream()
                .filter(fellow -> fellow.name().equals(heir))
                .toList();
        return engine.keepingPace.contains(heir)
                && !engine.census
                        .ask(member, Call.CANDIDACY, setup.name(), PATIENCE.multipliedBy(2))
                        .isEmpty();
    }

    private void handOver(Engine engine, String heir) {
        LOG.warn(
                "{} hands {} over to {}, which reaches more",
                setup.name(),
                setup.group().name(),
                heir);
        setup.counters().get("log_cut_off_handovers_total").increment();
        try {
            engine.handOver(RaftPeerId.valueOf(heir));
        } catch (IOException e) {
            LOG.warn("{} could not hand over: {}", setup.name(), e.toString());
        }
    }

    /** Any thread. A machine that stands still gives no report, so it is never made the leader. */
    CompletableFuture<byte[]> report() {
        return CompletableFuture.supplyAsync(
                () -> Objects.requireNonNull(report).get(), env::post);
    }

    /** Any thread. Completes as soon as enough fellows to make a majority have answered, or else in time with false. */
    CompletableFuture<Boolean> reachesMajority(Engine engine) {
        List<Member> fellows = engine.fellows();
        AtomicInteger needed = new AtomicInteger((fellows.size() + 1) / 2);
        CompletableFuture<Boolean> reached = new CompletableFuture<>();
        for (Member fellow : fellows) {
            Thread.startVirtualThread(() -> {
                List<Standing> answer = engine.census.ask(List.of(fellow), Call.STANDING, setup.name(), PATIENCE);
                if (answer.stream().anyMatch(Standing::caughtUp) && needed.decrementAndGet() == 0) {
                    reached.complete(true);
                }
            });
        }
        return reached.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }
}
