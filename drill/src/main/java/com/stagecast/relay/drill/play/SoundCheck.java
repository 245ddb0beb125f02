package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Share;
import com.stagecast.relay.drill.scenario.Curve;
import com.stagecast.relay.drill.scenario.Draw;
import com.stagecast.relay.drill.scenario.Episode;
import com.stagecast.relay.drill.scenario.Habits;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.RoomGroup;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.drill.scenario.Seeds;
import com.stagecast.relay.drill.scenario.Signals;
import com.stagecast.relay.drill.scenario.Turns;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Map;

/**
 * A small show before the real one, in a room of its own: a few of each host's listeners come, hear and go again and
 * again, through the very code that will play the scenario. A JVM that meets its full load uncompiled falls seconds
 * behind, and the run would measure that. Nothing here is timed, but what no slowness excuses still counts.
 */
final class SoundCheck {
    /** Up to here even uncompiled clients keep up. */
    private static final int SMALL_AUDIENCE = 500;

    private static final long RUN_NS = 14 * Timing.SECOND;
    private static final int ONE_LISTENER_IN = 16;
    private static final int LEAST_LISTENERS = 200;
    private static final double HANDS_SHARE = 0.02;
    private static final Curve CURVE = new Curve(List.of(
            new Curve.Point(0, 0),
            new Curve.Point(RUN_NS / 2, 1),
            new Curve.Point(RUN_NS - Timing.SECOND, 1),
            new Curve.Point(RUN_NS - Timing.SECOND / 4, 0)));
    private static final Episode NOBODY = new Episode(0, Draw.ZERO);
    private static final List<Key> NEVER_EXCUSED =
            List.of(Key.LOST_ACKS, Key.OUT_OF_ORDER, Key.DUPLICATES, Key.WRONG_ROOM_OR_BYTES, Key.TWO_HOLDERS);

    private SoundCheck() {}

    /** How long it takes, with the opening of its room; 0 if the scenario needs none. */
    static long lengthNs(Scenario show) {
        return audience(show) > SMALL_AUDIENCE ? Player.ROOM_LEAD_NS + RUN_NS : 0;
    }

    /** Schedules all of it, from 0 on the rig's clock. */
    static void start(Stage show) {
        int oneIn = Math.clamp(audience(show.scenario) / LEAST_LISTENERS, 1, ONE_LISTENER_IN);
        Stage stage =
                new Stage(scenario(show.scenario), show.rig, Player.ROOM_LEAD_NS, new Few(show.share, oneIn), true);
        List<Crew> crews =
                stage.rig.shards().stream().map(shard -> new Crew(stage, shard)).toList();
        new Rooms(stage, new ControlClient(stage), crews, _ -> {}).start();
        new Crowd(stage, crews, new Audit(stage), new Scouts(stage, crews.getLast())).start();
        crews.forEach(crew -> crew.start((tally, _) -> carryOver(tally, stage, show)));
        show.at(0, () -> carryOver(stage.tally, stage, show));
    }

    private static void carryOver(Tally seen, Stage stage, Stage show) {
        seen.cells.values().forEach(cell -> show.tally.add(Tally.Sum.SOUND_CHECK_FRAMES, cell.deliveries()));
        for (Key key : NEVER_EXCUSED) {
            seen.examples.getOrDefault(key, List.of()).stream().findFirst().ifPresent(first -> {
                long atNs = show.fromRig(stage.toRig(first.atNs()));
                show.tally.count(key, seen.counts.getOrDefault(key, 1L), atNs, first.what());
            });
        }
    }

    /** Its listeners are numbered as the show's are, so each host has the same part of them. */
    private static Scenario scenario(Scenario show) {
        Turns turns = new Turns(2, Draw.of(4), false, false, 0, 0, false, NOBODY, false, false);
        RoomGroup first = show.rooms().getFirst();
        Signals signals = new Signals(
                show.hasReactions(first) ? new Draw.Uniform(0.2, 1) : Draw.ZERO,
                new Episode(first.signals().hands().share() > 0 ? HANDS_SHARE : 0, Draw.of(1)));
        RoomGroup room = new RoomGroup(
                "sound~check",
                1,
                audience(show),
                0,
                CURVE,
                "",
                Tier.STANDARD,
                0,
                new Draw.Uniform(1, 3),
                Draw.ZERO,
                0,
                first.talk(),
                turns,
                first.messages(),
                signals);
        Habits habits = new Habits(
                Draw.ZERO,
                Draw.of(20),
                NOBODY,
                new Habits.Impatience(0, Draw.ZERO, 0),
                show.habits().clients(),
                0);
        return new Scenario(
                "",
                room.id(),
                ~show.seed(),
                "",
                RUN_NS,
                show.scale(),
                List.of(room),
                show.speakerLink(),
                show.listenerLinks(),
                habits,
                List.of(),
                List.of(),
                List.of(),
                Map.of(),
                Map.of());
    }

    private static int audience(Scenario show) {
        return show.rooms().stream().mapToInt(RoomGroup::listeners).sum();
    }

    private record Few(Share all, int oneIn) implements Share {
        @Override
        public boolean directs() {
            return all.directs();
        }

        @Override
        public boolean plays(long listener) {
            return Math.floorMod(Seeds.mix(~listener), oneIn) == 0 && all.plays(listener);
        }
    }
}
