package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Placement;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.protocol.wire.Lane;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the slots of new rooms. The leader does that before the log, so the rule can differ between releases. */
public final class Placer {
    /** About what a broker's core carries. Beyond that, spreading the load comes before a short path. */
    static final int ROOMS_OF_A_FULL_SLOT = 2000;

    private final Catalog catalog;
    private final Distances distances;
    private final Placement placement;

    /** By slot: the rooms that have been placed, and that the log has yet to apply. */
    private final Int2IntOpenHashMap inFlight = new Int2IntOpenHashMap();

    /** @param misfit 1 if the slot is of another tier than the room, or else 0 */
    private record Choice(Slot slot, @Nullable Node broker, int misfit, int rooms) {
        String region() {
            return broker == null ? "" : broker.region();
        }

        boolean isIn(String region) {
            return broker != null && broker.region().equals(region);
        }
    }

    private record Pair(Choice a, Choice b) {
        int vacancies() {
            return (a.broker == null ? 1 : 0) + (b.broker == null ? 1 : 0);
        }

        boolean shares(Function<Node, String> place) {
            return a.broker != null && b.broker != null && place.apply(a.broker).equals(place.apply(b.broker));
        }
    }

    public Placer(Catalog catalog, Placement placement, Distances distances) {
        this.distances = distances;
        this.catalog = catalog;
        this.placement = placement;
    }

    /** The room counts against its slots until the command is {@linkplain #settle settled}. */
    public Command place(Command.Call call, Write.CreateRoom room) {
        String region = room.region();
        Comparator<Pair> order = Comparator.comparingInt(Pair::vacancies)
                .thenComparing(pair -> pair.shares(Node::machine))
                .thenComparing(pair -> pair.shares(Node::region))
                .thenComparing(pair -> !region.isEmpty() && !pair.a.isIn(region) && !pair.b.isIn(region))
                .thenComparingInt(pair -> pair.a.misfit + pair.b.misfit)
                .thenComparingInt(pair ->
                        Math.max(ROOMS_OF_A_FULL_SLOT, pair.a.rooms) + Math.max(ROOMS_OF_A_FULL_SLOT, pair.b.rooms))
                .thenComparingLong(pair -> distances.excess(region, room.cells(), pair.a.region(), pair.b.region()))
                .thenComparingLong(pair -> Math.max(excessAlone(room, pair.a), excessAlone(room, pair.b)))
                .thenComparingInt(pair -> pair.a.rooms + pair.b.rooms);
        List<Choice> laneB = choices(Lane.B, room.tier()).toList();
        return leastUsedOfEachRegion(Lane.A, room.tier())
                .flatMap(a -> laneB.stream().map(b -> new Pair(a, b)))
                .min(order)
                .<Command>map(pair -> count(new Command.Place(call, pair.a.slot.id(), pair.b.slot.id()), 1))
                .orElse(call);
    }

    private long excessAlone(Write.CreateRoom room, Choice lane) {
        return distances.excess(room.region(), room.cells(), lane.region(), lane.region());
    }

    public void settle(Command command) {
        if (command instanceof Command.Place place) {
            count(place, -1);
        }
    }

    private Command.Place count(Command.Place place, int change) {
        inFlight.addTo(place.slotA(), change);
        inFlight.addTo(place.slotB(), change);
        return place;
    }

    /** Weighing every pair would cost the square of the slots for each room. */
    private Stream<Choice> leastUsedOfEachRegion(Lane lane, Tier tier) {
        Map<Optional<String>, Choice> byRegion = new LinkedHashMap<>();
        choices(lane, tier)
                .forEach(choice -> byRegion.merge(
                        Optional.ofNullable(choice.broker).map(Node::region),
                        choice,
                        BinaryOperator.minBy(
                                Comparator.comparingInt(Choice::misfit).thenComparingInt(Choice::rooms))));
        return byRegion.values().stream();
    }

    private Stream<Choice> choices(Lane lane, Tier tier) {
        return catalog.slots().stream()
                .filter(slot -> slot.lane() == lane && (tier == Tier.MAIN || !slot.isMain()))
                .map(slot -> new Choice(
                        slot,
                        catalog.node(slot.broker()),
                        slot.tier() == tier ? 0 : 1,
                        placement.rooms(slot) + inFlight.get(slot.id())));
    }
}
