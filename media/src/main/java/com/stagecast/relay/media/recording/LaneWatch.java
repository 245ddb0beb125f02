package com.stagecast.relay.media.recording;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows one lane's reports on a recording, and finds the gaps that a lost broker leaves, for a witness to report on. */
public final class LaneWatch {
    /** A broker that has not been lost gets its last report here within this. */
    private static final long PATIENCE_NS = Timing.MAX_AGE_NS;

    /** A witness reports on a gap at each roll call for this long. */
    private static final long REPEATED_FOR_NS = 3 * Timing.SECOND;

    private final Env env;
    private final Catalog catalog;
    private final long recording;
    private final Lane lane;
    private final List<Gap> gaps = new ArrayList<>(0);
    private String holder;
    private boolean isStopped;

    /** The lane's newest report, or one of nothing that stands for the point at which its broker began. Null if neither is known. */
    private @Nullable AirReport last;

    /**
     * From a report to the next point that is known.
     *
     * @param endsNs the lost broker can have aired nothing later
     * @param isVacant whether the lane had no broker at all, or one that had stopped
     */
    public record Gap(AirReport after, Point to, long endsNs, boolean isVacant) {
        /** It goes on from the lost broker's last report, so that it stands alone. Null if the two have too many runs. */
        public @Nullable AirReport report(String witness, int witnesses, long version, long nowNs, List<Run> since) {
            Runs all = new Runs();
            Stream.concat(after.runs().stream(), since.stream()).forEach(run -> all.add(run, true, 0));
            return all.forgottenUpTo() == 0
                    ? null
                    : new AirReport(
                            after.recording(),
                            after.lane(),
                            0,
                            witness,
                            witnesses,
                            version,
                            after.from(),
                            to,
                            after.sinceNs(),
                            nowNs,
                            all.list());
        }
    }

    public LaneWatch(Env env, Catalog catalog, Room room, Lane lane, boolean seesStart) {
        this.env = env;
        this.catalog = catalog;
        this.lane = lane;
        recording = room.options().recording();
        holder = RecordedRooms.holderOf(catalog, room, lane);
        last = seesStart ? at(recording) : holder.isEmpty() ? at(vacantSince(catalog, room, lane)) : null;
    }

    /** For a lane that has no broker: a version of the catalog that only the last one's reports, or its witnesses', can reach. */
    public static long vacantSince(Catalog catalog, Room room, Lane lane) {
        Slot slot = catalog.slot(room, lane);
        return Math.max(slot == null ? 0 : slot.epoch(), room.moves().since());
    }

    public static int bridgesIn(Catalog catalog, Lane lane) {
        return (int) catalog.nodes(Role.BRIDGE).stream()
                .filter(bridge -> bridge.lane() == lane)
                .count();
    }

    public String holder() {
        return holder;
    }

    /** When the oldest gap began, or the next would. */
    public long neededSinceNs() {
        return !gaps.isEmpty() ? gaps.getFirst().after.atNs() : last == null ? env.nowNs() : last.atNs();
    }

    public void onRoom(Room room, boolean isNews) {
        String now = RecordedRooms.holderOf(catalog, room, lane);
        if (!now.equals(holder)) {
            leaveGap(Point.ofCatalog(catalog.version()), env.nowNs());
            last = !isStopped && (isNews || last != null) ? at(catalog.version()) : null;
            holder = now;
        }
    }

    /** A broker that is cut off airs a room that has ended until its lease runs out. */
    public void onStop(boolean roomEnds) {
        leaveGap(Point.END, env.nowNs() + (roomEnds ? Timing.BROKER_LEASE_NS : 0));
        last = null;
        isStopped = true;
    }

    /** Takes a broker's own report. */
    public void onReport(String broker, AirReport report) {
        if (report.isLast()) {
            gaps.removeIf(
                    gap -> (gap.after.log() == report.log() || gap.after.to().reaches(report.from()))
                            && report.to().reaches(gap.to));
        }
        if (isStopped || !broker.equals(holder)) {
            return;
        }
        if (last != null && last.log() != report.log() && !last.to().reaches(report.from())) {
            // It has restarted. If it had stopped in good order, the gap ends where the new log begins.
            leaveGap(last.isLast() ? new Point(report.log(), 0) : report.to(), env.nowNs());
        }
        if (last == null
                || last.log() != report.log()
                || report.isLast()
                || report.to().reaches(last.to())) {
            last = report;
        }
    }

    /** Those that a witness should report on now. */
    public List<Gap> due() {
        gaps.removeIf(gap -> env.nowNs() > gap.endsNs + REPEATED_FOR_NS);
        return gaps.stream()
                .filter(gap -> env.nowNs() >= gap.endsNs + PATIENCE_NS)
                .toList();
    }

    private void leaveGap(Point to, long endsNs) {
        if (last != null && !(last.isLast() && last.to().reaches(to))) {
            gaps.add(new Gap(last, to, endsNs, holder.isEmpty() || last.isLast()));
        }
    }

    private AirReport at(long version) {
        Point point = Point.ofCatalog(version);
        return new AirReport(recording, lane, 0, "", 1, version, point, point, env.nowNs(), env.nowNs(), List.of());
    }
}
