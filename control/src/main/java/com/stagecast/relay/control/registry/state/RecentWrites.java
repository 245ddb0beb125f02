package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** The results of the last writes by request id, refusals included, so that a retry changes nothing. */
final class RecentWrites {
    /** Over three minutes at 1,000 writes a second. A count, since members' clocks cannot be trusted to expire them. */
    static final int KEPT = 200_000;

    private final SequencedMap<UUID, Done> byId = new LinkedHashMap<>();

    private record Done(UUID id, long checksum, Result result) {}

    boolean has(UUID requestId) {
        return byId.containsKey(requestId);
    }

    Result once(Command.Call call, Supplier<Result> apply) {
        Writer bytes = new Writer();
        WriteFormat.write(bytes, call.write());
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.toBytes());
        Done done = byId.computeIfAbsent(call.requestId(), id -> new Done(id, checksum.getValue(), apply.get()));
        if (byId.size() > KEPT) {
            byId.pollFirstEntry();
        }
        return done.checksum() == checksum.getValue()
                ? done.result()
                : new Result.Refused(Problem.REQUEST_ID_REUSED, "this request id was used for a different request");
    }

    Consumer<Writer> snapshot() {
        List<Done> copy = List.copyOf(byId.values());
        return out -> out.list(copy, (w, done) -> {
            w.u64(done.id().getMostSignificantBits()).u64(done.id().getLeastSignificantBits());
            Result.write(w.varint(done.checksum()), done.result());
        });
    }

    void restore(Reader in) {
        byId.clear();
        in.list(r -> new Done(new UUID(r.u64(), r.u64()), r.varint(), Result.read(r)))
                .forEach(done -> byId.put(done.id(), done));
    }
}
