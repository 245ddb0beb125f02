package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The wait after a restore or a recovery. The lost records may have given any floor, slot or vote to anybody, but only brokers
 * admit frames. So no floor is granted until every broker has synced the new history to its disk, or the operator has declared it
 * fenced. {@code tools/model/restore.pml} models this.
 */
public final class RestoreBarrier {
    private final Set<String> awaited = new TreeSet<>();
    private long version;

    public boolean isUp() {
        return version != 0;
    }

    /** The catalog version that brokers must sync. In it and after it, none holds a slot until this barrier has passed. */
    public long version() {
        return version;
    }

    public List<String> awaited() {
        return List.copyOf(awaited);
    }

    /** For an operator, to follow a subject in a sentence; or the empty text. */
    public String trouble() {
        if (awaited.isEmpty()) {
            return isUp()
                    ? "grants no floor for another moment, until the frames from before the restore have expired"
                    : "";
        }
        return "grants no floor until these brokers have taken the restored records: " + String.join(", ", awaited)
                + ". Start or reconnect each. If one is stopped for good, run `stagecast cluster fence NAME`";
    }

    /** Brokers that an earlier restore still awaits stay awaited. */
    void raise(long newVersion, Collection<String> brokers, Collection<String> fenced) {
        version = newVersion;
        awaited.addAll(brokers);
        fenced.forEach(awaited::remove);
    }

    void onSynced(String broker, long syncedVersion) {
        if (syncedVersion == version) {
            awaited.remove(broker);
        }
    }

    void fence(String broker) {
        if (!awaited.remove(broker)) {
            throw new RefusedException(
                    Problem.NOT_FOUND,
                    "no restore waits for a broker \"" + broker
                            + "\". `stagecast records status` names any that are awaited");
        }
    }

    /** Returns whether it was up at this version, and has now passed. */
    boolean pass(long passedVersion) {
        boolean passes = isUp() && passedVersion == version && awaited.isEmpty();
        version = passes ? 0 : version;
        return passes;
    }

    Table<?> versionTable() {
        return Table.ofNumber(() -> version, stored -> version = stored);
    }

    Table<?> awaitedTable() {
        return Table.of(awaited, Writer::text, Reader::text);
    }
}
