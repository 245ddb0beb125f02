package com.stagecast.relay.control.registry.placement;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Placement;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.Attendance;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.census.Whereabouts;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, on the leader, which single rooms get another slot, one lane at a time: a main room away from standard ones, a room whose lanes
 * share a region, and a room whose people have a nearer broker.
 */
public final class RoomMover {
    /** A move takes up to two seconds, and has the room's speakers dial again. This many cost the log some hundred commands a second. */
    private static final int MOST_AT_ONCE = 256;

    /** Finding the rooms whose lanes share a region means going through all of them. */
    private static final long SEARCH_EVERY_NS = Timing.SECOND;

    private final Env env;
    private final RegistryState state;
    private final Catalog catalog;
    private final Placement placement;
    private final Distances distances;
    private final Warden warden;
    private final Attendance speakers;
    private final Proposer proposer;
    private final Set<Command> proposed = new HashSet<>();

    /** Many rooms are alike, so each kind is weighed once between two calls of {@link #tend}. */
    private final Map<Kind, Optional<Option>> choices = new HashMap<>();

    private long searchAtNs;

    private record Kind(Whereabouts people, Tier tier, Side a, Side b) {}

    private record Side(String region, Tier ofSlot) {}

    private record Option(Slot to, Paths paths) {}

    public RoomMover(
            Env env, RegistryState state, Distances distances, Warden warden, Attendance speakers, Proposer proposer) {
        this.env = env;
        this.state = state;
        this.catalog = state.catalog();
        this.placement = state.placement();
        this.distances = distances;
        this.warden = warden;
        this.speakers = speakers;
        this.proposer = proposer;
    }

    public boolean areRoomsMoving() {
        return moving() > 0;
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers say where a room's people are");
        }
        while (in.remaining() > 0 && mayBeginOne()) {
            Room room = catalog.room(in.varint());
            Whereabouts people = Whereabouts.read(in);
            if (room != null && state.mayMove(room)) {
                Kind kind = new Kind(people, room.tier(), sideOf(room, Lane.A), sideOf(room, Lane.B));
                choices.computeIfAbsent(kind, this::choose)
                        .map(Option::to)
                        .flatMap(to -> room.isMain() && hasSpareBeside(to) ? mainSlotBeside(to) : Optional.of(to))
                        .ifPresent(to -> move(room, to));
            }
        }
    }

    public void tend(long nowNs) {
        choices.clear();
        proposed.removeIf(move -> !proposer.isOnItsWay(move));
        if (!mayBeginOne()) {
            return;
        }
        for (Slot from : catalog.slots().stream().filter(placement::isMixed).toList()) {
            mainSlotBeside(from)
                    .ifPresent(to -> moveAll(placement.mainRooms(from).stream().map(catalog::room), to));
        }
        if (nowNs >= searchAtNs
                && !warden.wantsToMoveASlot()
                && catalog.slots().stream().anyMatch(this::partLanes)) {
            searchAtNs = nowNs + SEARCH_EVERY_NS;
        }
    }

    /** Takes a slot's rooms whose other lane is in its region to the least used slot elsewhere. Says whether it has looked for them. */
    private boolean partLanes(Slot from) {
        List<Integer> twins =
                placement.twinsIn(regionOf(from), from).stream().map(Slot::id).toList();
        Optional<Slot> elsewhere = twins.isEmpty()
                ? Optional.empty()
                : catalog.slots().stream()
                        .filter(to -> to.lane() == from.lane()
                                && to.tier() == from.tier()
                                && isOpen(to)
                                && !regionOf(to).equals(regionOf(from)))
                        .min(Comparator.comparingInt(placement::rooms));
        elsewhere.ifPresent(to -> moveAll(
                catalog.rooms().stream()
                        .filter(room -> room.slot(from.lane()) == from.id()
                                && twins.contains(room.slot(from.lane().other()))),
                to));
        return elsewhere.isPresent();
    }

    /** The main slot of a spare in a slot's lane and region. If that spare has none, it is given one for the next call. */
    private Optional<Slot> mainSlotBeside(Slot slot) {
        Optional<String> spare = warden.spareBeside(slot).map(Node::name);
        List<Slot> mainSlots = catalog.slots().stream()
                .filter(each -> each.isMain() && each.lane() == slot.lane())
                .toList();
        Optional<Slot> its = spare.flatMap(
                name -> mainSlots.stream().filter(each -> each.isHeldBy(name)).findFirst());
        // Slots are never removed. One that is doubled up on another broker comes to the spare by a planned move.
        if (spare.isPresent()
                && its.isEmpty()
                && mainSlots.size()
                        < catalog.nodes(Role.BROKER).stream()
                                .map(Node::region)
                                .distinct()
                                .count()) {
            proposer.propose(new Command.AddMainSlot(catalog.slots().size() + 1, spare.get()));
        }
        return its;
    }

    private Optional<Option> choose(Kind kind) {
        return distances
                .paths(kind.people, kind.a.region, kind.b.region)
                .flatMap(now -> catalog.slots().stream()
                        .flatMap(slot -> option(kind, slot).stream())
                        .filter(option -> now.areWorthLeaving(option.paths) && suits(kind, option.to))
                        .min(Comparator.comparing(Option::paths, Paths.BEST_FIRST)
                                .thenComparingInt(option -> placement.rooms(option.to))));
    }

    private Optional<Option> option(Kind kind, Slot to) {
        String staying = (to.lane() == Lane.A ? kind.b : kind.a).region;
        return !isOpen(to) || regionOf(to).equals(staying)
                ? Optional.empty()
                : distances.paths(kind.people, regionOf(to), staying).map(paths -> new Option(to, paths));
    }

    /** A main room does not give up a main slot for a shorter path. */
    private boolean suits(Kind kind, Slot to) {
        if (kind.tier == Tier.MAIN && (to.isMain() || hasSpareBeside(to))) {
            return true;
        }
        return !to.isMain()
                && (to.lane() == Lane.A ? kind.a : kind.b).ofSlot == Tier.STANDARD
                && placement.rooms(to) < Placer.ROOMS_OF_A_FULL_SLOT;
    }

    private boolean hasSpareBeside(Slot slot) {
        return (!slot.isMain() || placement.isMixed(slot))
                && warden.spareBeside(slot).isPresent();
    }

    private void moveAll(Stream<@Nullable Room> rooms, Slot to) {
        rooms.takeWhile(_ -> mayBeginOne())
                .filter(Objects::nonNull)
                .filter(state::mayMove)
                .forEach(room -> move(room, to));
    }

    private void move(Room room, Slot to) {
        Command move = new Command.Move(room.id(), room.slot(to.lane()), to.id());
        if (hasPlaceForMix(room, to)
                && speakers.areAtBothBrokers(room)
                && warden.mayMove(room, to)
                && proposed.add(move)) {
            env.counters().get("room_moves_total").increment();
            proposer.propose(move);
        }
    }

    /** A move that is still on its way through the log may take the last place. */
    private boolean hasPlaceForMix(Room room, Slot to) {
        MixKind kind = MixKind.of(room);
        return room.stage().isEmpty()
                || kind == MixKind.ON_DEMAND
                || (proposed.isEmpty() && placement.stages(to.id(), kind) < MixKind.MOST_RESERVED_PER_SLOT);
    }

    private boolean mayBeginOne() {
        return warden.letsRoomsMove() && moving() < MOST_AT_ONCE;
    }

    private int moving() {
        return state.fences().moves() + proposed.size();
    }

    private boolean isOpen(Slot slot) {
        Node broker = catalog.node(slot.broker());
        return broker != null && broker.drainByMs() == 0;
    }

    private Side sideOf(Room room, Lane lane) {
        Slot slot = Objects.requireNonNull(catalog.slot(room.slot(lane)));
        return new Side(regionOf(slot), slot.tier());
    }

    private String regionOf(Slot slot) {
        Node broker = catalog.node(slot.broker());
        return broker == null ? "" : broker.region();
    }
}
