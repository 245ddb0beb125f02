package com.stagecast.relay.raft;

import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.raft.gate.Census;
import com.stagecast.relay.raft.gate.CensusTaker;
import com.stagecast.relay.raft.gate.History;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Entry;
import com.stagecast.relay.raft.store.Reseed;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a starting member from one history of its group to the next, as an operator has ordered. No gate opens meanwhile.
 *
 * <ol>
 *   <li>Once every member of the cluster file answers, the one with the order drafts the new history.
 *   <li>Each of the others sees the draft, and sets its records aside.
 *   <li>Once all are empty, the first adopts the draft. It then has the longest log, and wins the election.
 * </ol>
 *
 * Until the last step, the order is withdrawn if any member has written since it was given. After it, no member is left that
 * could go on in the old history. So nothing is replaced that was acknowledged after the operator's command.
 */
final class Turnover {
    private static final Logger LOG = LoggerFactory.getLogger(Turnover.class);
    private static final Duration FETCH_LIMIT = Duration.ofMinutes(2);

    // Terms and indexes are taken from the clock, which runs faster than a group can use them up.
    private static final long INDEXES_PER_MS = 1000;
    private static final long MIN_LEAP_MS = 1000;

    private final Setup setup;
    private final DataDirectory directory;
    private final Reseed files;
    private final Replica replica;
    private final CensusTaker others;
    private final CheckedSupplier<Archive, IOException> ownRecords;
    private final LongSupplier foundingMs;
    private final boolean mayFound;
    private volatile Reseed.@Nullable Order order;
    private volatile Reseed.@Nullable Draft draft;
    private volatile String news = "";
    private long leavingFor;

    Turnover(
            Setup setup,
            DataDirectory directory,
            Replica replica,
            CensusTaker others,
            CheckedSupplier<Archive, IOException> ownRecords,
            LongSupplier foundingMs)
            throws IOException {
        this.setup = setup;
        this.directory = directory;
        this.replica = replica;
        this.others = others;
        this.ownRecords = ownRecords;
        this.foundingMs = foundingMs;
        files = new Reseed(directory);
        order = files.order().orElse(null);
        draft = files.draft().orElse(null);
        mayFound = setup.mayFound() && !directory.hasSetAnythingAside();
    }

    /** The index at which a history begins, if it does so in this term. */
    static long startIn(long term) {
        return term * INDEXES_PER_MS;
    }

    /** Any thread may ask. */
    History history(long startOfOwn) {
        long nowMs = System.currentTimeMillis();
        long idleMs = directory.writtenMs() == 0 ? Long.MAX_VALUE : nowMs - directory.writtenMs();
        Reseed.Order given = order; // read first, since it ends only after its draft has begun
        Reseed.Draft drafted = draft;
        if (drafted != null) {
            return new History(drafted.start(), idleMs, mayFound, pending(drafted.givenMs(), nowMs, true));
        }
        return new History(startOfOwn, idleMs, mayFound, given == null ? null : pending(given.givenMs(), nowMs, false));
    }

    /** A clock that has been set back leaves the order's age unknown, so any write may have come after it. */
    private static History.Pending pending(long givenMs, long nowMs, boolean drafted) {
        return new History.Pending(givenMs, nowMs < givenMs ? Long.MAX_VALUE : nowMs - givenMs, drafted);
    }

    boolean mayFound() {
        return mayFound;
    }

    /** What this member's order waits for, or why it was withdrawn. Empty if it had none. */
    String news() {
        return news;
    }

    /** Returns whether the member must now close its log, and then {@link #finish}. */
    boolean onCensus(Census census) throws IOException, InterruptedException {
        if (isToFound(census)) {
            makeDraft(
                    new Reseed.Order(System.currentTimeMillis(), true, List.of()),
                    this::nothing,
                    census,
                    foundingMs.getAsLong());
            return false;
        }
        Standing self = census.self();
        History.Pending pending = self.history().pending();
        Reseed.Order given = order;
        if (pending != null && isWithdrawn(pending, census)) {
            return false;
        }
        if (pending != null && pending.drafted()) {
            if (all(census, "to set its records aside", other -> other.disk() == Standing.Disk.EMPTY)) {
                leavingFor = self.history().start();
            }
        } else {
            // Only for a member of its own file, without which it could not then found the group anew.
            leavingFor = census.others().stream()
                    .filter(other -> isListed(other.name()) && other.replaces(self))
                    .mapToLong(other -> other.history().start())
                    .max()
                    .orElse(0);
            if (leavingFor == 0 && census.lacksOnlyFellow()) {
                leavingFor = System.currentTimeMillis();
            }
            if (leavingFor == 0
                    && given != null
                    && all(census, "to be restarted", other -> !other.caughtUp())
                    && all(census, "to carry out an earlier order", other -> !goesFirst(other, given))) {
                try (Arena arena = Arena.ofConfined()) {
                    makeDraft(given, () -> files.backup(arena), census, System.currentTimeMillis());
                }
            }
        }
        return leavingFor != 0;
    }

    /**
     * A cell of this name may have had a directory before, whose members can come back with their disks. So a directory begins
     * in a history that the registry has numbered. Only the first member by name drafts it, since a second would replace it.
     */
    private boolean isToFound(Census census) {
        return foundingMs.getAsLong() > 0
                && setup.seeds().stream().allMatch(member -> setup.name().compareTo(member.name()) <= 0)
                && replica.appliedIndex() < 0
                && !directory.hasSetAnythingAside()
                && census.silent().isEmpty()
                && census.lacksFounder()
                && census.holderOfOrder().isEmpty();
    }

    /** Once the log is closed. Returns whether the member has left its history. */
    boolean finish() throws IOException {
        if (leavingFor == 0) {
            return false;
        }
        Path aside = files.setRecordsAside(leavingFor);
        if (draft != null) {
            files.adoptDraft();
        }
        LOG.warn(
                "{} takes newer, restored or recovered records of {}. What it had is in {}",
                setup.name(),
                setup.group().name(),
                aside);
        return true;
    }

    private boolean isWithdrawn(History.Pending pending, Census census) throws IOException {
        long start = census.self().history().start();
        for (Standing other : census.others()) {
            if (pending.isOvertakenBy(other)) {
                withdraw(other.name() + " has gone on since the command was given");
                return true;
            }
            if (pending.drafted() && other.history().start() > start) {
                withdraw(other.name() + " has a later one");
                return true;
            }
        }
        return false;
    }

    private void withdraw(String why) throws IOException {
        Path aside = files.withdraw();
        news = "its restore or recovery was NOT carried out, because " + why + ". The order is in " + aside;
        LOG.error("{} of {}: {}", setup.name(), setup.group().name(), news);
        setup.counters().get("log_orders_withdrawn_total").increment();
        order = files.order().orElse(null);
        draft = null;
    }

    /** Whether every other member of the cluster file has answered, and has done what is wanted of it. */
    private boolean all(Census census, String wanted, Predicate<Standing> done) {
        for (Member member : setup.seeds()) {
            Optional<Standing> answer = census.of(member.name());
            if (!member.name().equals(setup.name()) && answer.filter(done).isEmpty()) {
                news = "its restore or recovery waits for " + member.name() + " "
                        + (answer.isEmpty() ? "to start, or to be taken out of the cluster file" : wanted);
                return false;
            }
        }
        return true;
    }

    private boolean goesFirst(Standing other, Reseed.Order own) {
        History.Pending theirs = other.history().pending();
        return theirs != null
                && (theirs.drafted()
                        || theirs.givenMs() < own.givenMs()
                        || (theirs.givenMs() == own.givenMs() && other.name().compareTo(setup.name()) < 0));
    }

    private boolean isListed(String name) {
        return setup.seeds().stream().anyMatch(member -> member.name().equals(name));
    }

    /** The records that are replaced and those that replace them are never in memory together. */
    private void makeDraft(Reseed.Order given, CheckedSupplier<Archive, IOException> backup, Census census, long nowMs)
            throws IOException, InterruptedException {
        // An order to recover is left with a member that differs only if the operator wants its records.
        boolean keepsOwn = !given.restores() && census.self().disk() == Standing.Disk.DIFFERENT;
        Standing holder = keepsOwn ? census.self() : census.longestSound();
        if (!given.restores() && holder.last().equals(Standing.NOTHING)) {
            withdraw("no member has any records");
            return;
        }

        List<byte[]> salvaged = salvage(given, holder, census);
        Archive base = salvaged == null ? null : given.restores() ? backup.get() : recordsOf(holder, census);
        if (salvaged == null || base == null) {
            news = "its restore or recovery waits for the records of " + holder.name();
            return;
        }
        long used = Math.max(census.term(), census.longest().last().getIndex() / INDEXES_PER_MS);
        long term = Math.max(nowMs, used + MIN_LEAP_MS);
        List<ByteString> entries = new ArrayList<>(base.entries());
        entries.add(
                ByteString.copyFrom(Entry.RECOVERED.with(new Writer().u64(term).toBytes())));
        salvaged.forEach(command -> entries.add(ByteString.copyFrom(Entry.COMMAND.with(command))));
        // It lists no members, so the cluster file decides who they are.
        TermIndex start = TermIndex.valueOf(term, startIn(term));
        Archive records = new Archive(
                base.group(),
                base.level(),
                Archive.Origin.ofHistory(start.getIndex()),
                new byte[0],
                base.state(),
                entries);
        draft = files.makeDraft(given.givenMs(), start, records);
        order = null;
    }

    private @Nullable List<byte[]> salvage(Reseed.Order given, Standing holder, Census census)
            throws IOException, InterruptedException {
        Archive replaced = given.restores() ? recordsOf(holder, census) : nothing();
        return replaced == null ? null : replica.salvage(replaced, given.fenced());
    }

    private Archive nothing() {
        return Archive.empty(setup.group().name());
    }

    private @Nullable Archive recordsOf(Standing holder, Census census) throws IOException {
        if (holder.name().equals(setup.name())) {
            return ownRecords.get();
        }
        for (Member member : others.targets(census.self())) {
            if (member.name().equals(holder.name())) {
                Optional<ByteString> records = others.fetch(member, Call.RECORDS, setup.name(), FETCH_LIMIT)
                        .join();
                if (records.isPresent()) {
                    return Archive.read(records.get());
                }
            }
        }
        return null;
    }
}
