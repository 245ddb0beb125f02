package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.server.config.Table;
import java.util.List;
import java.util.Map;

/**
 * Rooms of one kind.
 *
 * @param listeners the group's peak, split among its rooms by 1 / rank ^ {@code zipf}
 * @param region where its rooms are created, and its speakers and listeners are; empty for everywhere
 * @param homeShare the share of listeners who prefer their room's first cell; the rest spread evenly
 * @param stayS how long a listener stays before another takes its place; zero for as long as the curve says
 * @param roomLifeS how long a room lasts before another takes its place; zero for the whole run
 * @param sameNameRace the share of creations that are sent twice at once
 */
public record RoomGroup(
        String id,
        int count,
        int listeners,
        double zipf,
        Curve curve,
        String region,
        Tier tier,
        double homeShare,
        Draw stayS,
        Draw roomLifeS,
        double sameNameRace,
        Talk talk,
        Turns turns,
        Messaging messages,
        Signals signals) {
    private static final String HOME = "home:";

    static RoomGroup read(Table in, Scale scale, Map<String, Talk> talks) {
        in.require("id", "listeners");
        String id = in.text("id", "");
        if (!id.matches("[\\p{L}\\p{N}_-]{1,40}")) {
            throw in.bad("id", "must be 1 to 40 letters, digits, _ or -, not \"" + id + "\"");
        }
        return new RoomGroup(
                id,
                in.whole("count", 1, 1, 1_000_000),
                in.whole("listeners", 0, 0, 50_000_000),
                in.number("zipf", 0, 10),
                Curve.read(in, "curve"),
                region(in, scale),
                in.choice("tier", Tier.STANDARD),
                homeShare(in),
                Draw.read(in, "stay_s", Draw.ZERO, 0.05, Table.MAX),
                Draw.read(in, "room_life_s", Draw.ZERO, 0.5, Table.MAX),
                in.share("same_name_race"),
                in.has("talk") ? Scenario.named(in, "talk", in.text("talk", ""), "talk", talks) : Talk.STEADY,
                Turns.read(in),
                in.table("messages", Messaging::read),
                Signals.read(in));
    }

    /** The peak of each room, largest first. They add up to {@code listeners}. */
    public int[] sizes() {
        double total = 0;
        for (int rank = 1; rank <= count; rank++) {
            total += StrictMath.pow(rank, -zipf);
        }
        int[] sizes = new int[count];
        int left = listeners;
        for (int i = 0; i < count; i++) {
            sizes[i] = Math.min(left, (int) (listeners * StrictMath.pow(i + 1, -zipf) / total));
            left -= sizes[i];
        }
        for (int i = 0; i < left; i++) {
            sizes[i % count]++;
        }
        return sizes;
    }

    private static String region(Table in, Scale scale) {
        String region = in.text("region", "");
        List<String> withCells = scale.regions().stream().limit(scale.cells()).toList();
        if (!region.isEmpty() && !withCells.contains(region)) {
            throw in.bad("region", "must be one of the regions that have a cell: " + String.join(", ", withCells));
        }
        return region;
    }

    private static double homeShare(Table in) {
        String spread = in.text("spread", "even");
        if (spread.equals("even")) {
            return 0;
        }
        if (!spread.matches(HOME + "(0?\\.\\d+|0|1(\\.0+)?)")) {
            throw in.bad("spread", "must be \"even\" or like \"home:0.8\", not \"" + spread + "\"");
        }
        return Double.parseDouble(spread.substring(HOME.length()));
    }
}
