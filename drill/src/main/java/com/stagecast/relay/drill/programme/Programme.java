package com.stagecast.relay.drill.programme;

import com.stagecast.relay.drill.scenario.Event;
import com.stagecast.relay.drill.scenario.RoomGroup;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.drill.scenario.TimedFault;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a scenario and its seed fix in advance. Every host and the judge work out the same one. Safe on any thread. */
public final class Programme {
    private static final long AFTERMATH_NS = Timing.SECOND;

    /** A loss that follows another by less than this may find listeners with no standby. */
    private static final long SECOND_LOSS_WITHIN_NS = Timing.SECOND;

    private static final long TICK_NS = 10 * Timing.MS;
    private static final int MOST_PERIODS = 200;

    private final Scenario scenario;
    private final List<RoomPlan> rooms = new ArrayList<>();
    private final List<List<Venue>> venuesByGroup = new ArrayList<>();
    private final int[] faultyTicksBefore;
    private final List<SecondLoss> secondLosses;
    private final Overloads overloads;
    private final long periodNs;
    private final int periods;
    private int listeners;

    /** Two faults, by their places in the scenario, and when the later one begins. */
    public record SecondLoss(int first, int second, long atNs) {
        private boolean touches(long fromNs, long toNs) {
            return toNs >= atNs && fromNs <= atNs + AFTERMATH_NS;
        }
    }

    public Programme(Scenario scenario) {
        this.scenario = scenario;
        for (RoomGroup group : scenario.rooms()) {
            List<Venue> venues = new ArrayList<>();
            for (int size : group.sizes()) {
                venues.add(new Venue(venues.size(), listeners, size, drawRooms(group, venues.size())));
                listeners += size;
            }
            venuesByGroup.add(List.copyOf(venues));
        }
        periodNs = Math.ceilDiv(scenario.runNs(), MOST_PERIODS * Timing.SECOND) * Timing.SECOND;
        periods = (int) Math.ceilDiv(scenario.runNs(), periodNs);
        faultyTicksBefore = new int[(int) (scenario.runNs() / TICK_NS) + 2];
        for (TimedFault fault : scenario.faults()) {
            markFaulty(fault.atNs(), fault.lastsNs());
        }
        for (Event event : scenario.events()) {
            if (event.action() instanceof Event.Rejoin rejoin && rejoin.replaceServers() > 0) {
                markFaulty(event.atNs(), event.overNs());
            }
        }
        for (int tick = 1; tick < faultyTicksBefore.length; tick++) {
            faultyTicksBefore[tick] += faultyTicksBefore[tick - 1];
        }
        overloads = new Overloads(scenario);
        List<TimedFault> faults = scenario.faults();
        int[] losses = IntStream.range(0, faults.size())
                .filter(i -> faults.get(i).losesVoiceServer())
                .toArray();
        secondLosses = IntStream.range(1, losses.length)
                .mapToObj(i -> new SecondLoss(
                        losses[i - 1], losses[i], faults.get(losses[i]).atNs()))
                .filter(loss -> loss.atNs - faults.get(loss.first).atNs() < SECOND_LOSS_WITHIN_NS)
                .toList();
    }

    public Scenario scenario() {
        return scenario;
    }

    public RoomPlan room(int number) {
        return rooms.get(number);
    }

    public List<Venue> venues() {
        return venuesByGroup.stream().flatMap(List::stream).toList();
    }

    public List<Venue> venues(Event.Rooms which) {
        return venuesByGroup.get(which.group()).subList(which.first(), which.end());
    }

    /** The largest venue of the group with this id, or of the first group if the id is empty. */
    public Venue largest(String group) {
        int index = scenario.rooms().stream().map(RoomGroup::id).toList().indexOf(group);
        return venuesByGroup.get(Math.max(0, index)).getFirst();
    }

    /** How many listeners the room groups have. Those who arrive in an event are numbered from here on. */
    public int listeners() {
        return listeners;
    }

    /** The step of the timeline: a second, or more in a long run, so that a record's size has a bound. */
    public long periodNs() {
        return periodNs;
    }

    public int periods() {
        return periods;
    }

    public int periodAt(long timeNs) {
        return Math.clamp(timeNs / periodNs, 0, periods - 1);
    }

    /** How much of a stretch of time lies in a fault, or in the second after one. */
    public long faultyNs(long fromNs, long toNs) {
        return TICK_NS * Math.max(0, faultyTicksBefore[tick(toNs) + 1] - faultyTicksBefore[tick(fromNs)]);
    }

    /** The last fault that was on, or just over, in a stretch of time: its place in the scenario, or -1. */
    public int faultNear(long fromNs, long toNs) {
        for (int i = scenario.faults().size() - 1; i >= 0; i--) {
            TimedFault fault = scenario.faults().get(i);
            if (toNs >= fault.atNs() && fromNs <= fault.atNs() + fault.lastsNs() + AFTERMATH_NS) {
                return i;
            }
        }
        return -1;
    }

    /** Whether a stretch of time touches the second after a loss that came on the heels of another. */
    public boolean isSecondLoss(long fromNs, long toNs) {
        return !secondLosses.isEmpty() && secondLosses(fromNs, toNs).findAny().isPresent();
    }

    public Stream<SecondLoss> secondLosses(long fromNs, long toNs) {
        return secondLosses.stream().filter(loss -> loss.touches(fromNs, toNs));
    }

    public Overloads overloads() {
        return overloads;
    }

    private void markFaulty(long fromNs, long forNs) {
        Arrays.fill(faultyTicksBefore, tick(fromNs) + 1, tick(fromNs + forNs + AFTERMATH_NS) + 2, 1);
    }

    private int tick(long timeNs) {
        return Math.clamp(timeNs / TICK_NS, 0, faultyTicksBefore.length - 2);
    }

    private List<RoomPlan> drawRooms(RoomGroup group, int rank) {
        RandomGenerator random = scenario.seeds().stream("room life", rooms.size());
        boolean mortal = group.roomLifeS().max() > 0;
        int first = rooms.size();
        for (long opensNs = 0;
                opensNs < scenario.runNs();
                opensNs = rooms.getLast().closesNs()) {
            long lifeNs =
                    mortal ? Math.max(Timing.SECOND / 2, group.roomLifeS().secondsAsNs(random)) : scenario.runNs();
            String name = group.id()
                    + (group.count() > 1 ? "." + (rank + 1) : "")
                    + (mortal ? "~" + (rooms.size() - first + 1) : "");
            long closesNs = Math.min(scenario.runNs(), opensNs + lifeNs);
            rooms.add(new RoomPlan(rooms.size(), name, group, opensNs, closesNs, scenario.seeds()));
        }
        return List.copyOf(rooms.subList(first, rooms.size()));
    }
}
