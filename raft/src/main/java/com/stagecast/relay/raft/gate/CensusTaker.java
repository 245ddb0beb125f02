package com.stagecast.relay.raft.gate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Caller;
import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.net.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Asks members for their {@link Standing}. */
public final class CensusTaker {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Caller caller;
    private final Impairment impairment;
    private final List<Member> seeds;
    private List<Member> lastHeardOf = List.of();

    /** @param seeds the group according to the cluster file */
    public CensusTaker(Caller caller, Impairment impairment, List<Member> seeds) {
        this.caller = caller;
        this.impairment = impairment;
        this.seeds = seeds;
    }

    /** Blocks until each member that this one knows of has answered, or has had its time. */
    public Census take(Standing self) {
        Census census = new Census(self, ask(targets(self), Call.STANDING, self.name(), PATIENCE), seeds);
        if (!census.others().isEmpty()) {
            lastHeardOf = census.members();
        }
        return census;
    }

    /** The others that a member knows of. One that has moved is there with each of its addresses. */
    public Set<Member> targets(Standing self) {
        Set<Member> targets = new LinkedHashSet<>(seeds);
        targets.addAll(self.members());
        targets.addAll(lastHeardOf);
        targets.removeIf(member -> member.name().equals(self.name()));
        return targets;
    }

    /** The answers that come in time, each from the member that was meant. */
    public List<Standing> ask(Collection<Member> members, Call call, String asker, Duration limit) {

        List<CompletableFuture<Optional<Standing>>> answers =
                members.stream().map(member -> ask(member, call, asker, limit)).toList();
        Map<String, Standing> byName = new LinkedHashMap<>();
        answers.forEach(answer -> answer.join().ifPresent(it -> byName.putIfAbsent(it.name(), it)));
        return List.copyOf(byName.values());
    }

    private CompletableFuture<Optional<Standing>> ask(Member member, Call call, String asker, Duration limit) {
        return call(member, call, asker, limit)
                .thenApply(answer ->
                        answer.map(Standing::read).filter(it -> it.name().equals(member.name())))
                .exceptionally(unreadable -> Optional.empty());
    }

    /** One member's answer, if it comes in time. */
    public CompletableFuture<Optional<byte[]>> call(Member member, Call call, String asker, Duration limit) {
        return fetch(member, call, asker, limit).thenApply(answer -> answer.map(ByteString::toByteArray));
    }

    /** The same, for one that may be large. */
    public CompletableFuture<Optional<ByteString>> fetch(Member member, Call call, String asker, Duration limit) {
        try {
            impairment.beforeExchange(member.name());
        } catch (IOException cut) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return caller.fetch(member.routedBy(impairment), call, asker.getBytes(UTF_8), limit)
                .thenApply(Optional::of)
                .exceptionally(silent -> Optional.empty());
    }
}
