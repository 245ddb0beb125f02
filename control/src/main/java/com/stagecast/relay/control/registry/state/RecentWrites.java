package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** The results of the last writes by request id, refusals included, so that a retry changes nothing. */
final class RecentWrites {
    /** Over three minutes at 1,000 writes a second. A count, since members' clocks cannot be trusted to expire them. */
    static final int KEPT = 200_000;

    /** Bounds their memory when names are long. It is 167 bytes a result, which holds names of 140 bytes in all. */
    static final int KEPT_BYTES = 32 << 20;

    final SpentKeys spent = new SpentKeys();

    private Answers answers = new Answers();

    /** A snapshot replaces it as a whole. */
    private static final class Answers {
        final Map<UUID, Done> byId = new HashMap<>();

        /** An array, which a snapshot copies without visiting each result. */
        final Queue<Done> oldestFirst = new ArrayDeque<>();

        long bytes;

        void add(Done done, Consumer<UUID> onEvicted) {
            byId.put(done.id, done);
            oldestFirst.add(done);
            bytes += done.result.length;
            while (!fit(byId.size(), bytes)) {
                Done oldest = oldestFirst.remove();
                byId.remove(oldest.id);
                bytes -= oldest.result.length;
                onEvicted.accept(oldest.id);
            }
        }
    }

    /** The result is kept as it is written, since a room as an object would take several times as much. */
    static final class Done {
        final UUID id;
        final long checksum;
        final byte[] result;

        Done(UUID id, long checksum, Result result) {
            Writer out = new Writer();
            Result.write(out, result);
            this.id = id;
            this.checksum = checksum;
            this.result = out.toBytes();
        }
    }

    /** Whether a member keeps that many answers without evicting any. */
    static boolean fit(int count, long bytes) {
        return count <= KEPT && bytes <= KEPT_BYTES;
    }

    boolean has(UUID requestId) {
        return answers.byId.containsKey(requestId);
    }

    Result once(Command.Call call, Supplier<Result> apply) {
        long checksum = checksumOf(call.write());
        Done done = answers.byId.get(call.requestId());
        if (done != null) {
            Result first = Result.read(new Reader(done.result));
            return done.checksum == checksum || forcesInVain(call.write(), done.checksum, first)
                    ? first
                    : new Result.Refused(Problem.REQUEST_ID_REUSED, "this request id was used for a different request");
        }
        Result result = apply.get();
        answers.add(new Done(call.requestId(), checksum, result), spent::add);
        return result;
    }

    /** Force changes only the answer of a drain that was in conflict. The second release's records do not say which had it. */
    private static boolean forcesInVain(Write<?> write, long firstChecksum, Result first) {
        return write instanceof Write.Drain drain
                && firstChecksum
                        == checksumOf(new Write.Drain(
                                drain.target(), drain.name(), drain.withinMs(), false, drain.expectedRevision()))
                && !(first instanceof Result.Refused refused && refused.problem() == Problem.CONFLICT);
    }

    private static long checksumOf(Write<?> write) {
        Writer out = new Writer();
        WriteFormat.write(out, write);
        CRC32C checksum = new CRC32C();
        checksum.update(out.toBytes());
        return checksum.getValue();
    }

    /** It must be restored after the spent keys and the lost versions. */
    Table<Done> table(LostVersions lost) {
        return table((out, done) -> writeId(out, done).varint(done.checksum).raw(done.result), lost);
    }

    /** Only to be written. */
    Table<?> idsTable() {
        return table(RecentWrites::writeId, new LostVersions());
    }

    private static Writer writeId(Writer out, Done done) {
        return out.u64(done.id.getMostSignificantBits()).u64(done.id.getLeastSignificantBits());
    }

    private Table<Done> table(BiConsumer<Writer, Done> write, LostVersions lost) {
        return new Table<Done>(
                () -> new ArrayList<>(answers.oldestFirst),
                write,
                in -> new Done(new UUID(in.u64(), in.u64()), in.varint(), Result.read(in)),
                stored -> {
                    answers = new Answers();
                    StaleAnswers.without(stored, lost, spent.isEmpty()).forEach(done -> answers.add(done, _ -> {}));
                });
    }
}
