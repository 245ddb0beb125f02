package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Apps restart with their receipts, move, get second devices and are removed, while directories elect and servers fail or drain. */
@Slow
class RejoinsUnderFaultsTest {
    private static final int CELLS = 2;

    private final List<Fan> fans = new ArrayList<>();

    /** The devices of participants who have started another since. */
    private final Set<Fan> older = new HashSet<>();

    private final List<Fan> removed = new ArrayList<>();

    /** All that each participant's devices have saved. */
    private final Map<String, List<ListenerOptions>> saves = new HashMap<>();

    private boolean restoresSaves;
    private Show show;
    private SplittableRandom random;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyAnOlderDeviceIsEverReplacedAndAllWhoHearAreListed(long seed) {
        play(seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void appsThatRestoreAnythingEverSavedAreListedAndGetPastNoRemoval(long seed) {
        restoresSaves = true;
        play(seed);
    }

    private void play(long seed) {
        random = new SplittableRandom(seed);
        show = new Show(Scale.of(CELLS, 3, pick(List.of(12, 100))), seed);
        fans.addAll(show.seat(24, anyCell()));
        Roster roster = new Roster(show);
        for (int round = 0; round < 6; round++) {
            String cell = anyCell();
            Runnable healServers = harmServers(cell);
            churn(random.nextInt(4), roster);
            Runnable healDirectory = harmDirectory(random.nextInt(3) == 0 ? anyCell() : cell);
            churn(random.nextInt(2, 30), roster);
            healDirectory.run();
            churn(random.nextInt(4), roster);
            healServers.run();
            churn(20, roster);
        }
        show.runFor(15 * SECOND);

        forgetTheReplaced();
        assertThat(fans).allMatch(Fan::hears);
        assertThat(removed).noneMatch(Fan::hears);
        show.assertListsExactly(fans);
        roster.poll();
        assertThat(roster.present())
                .hasSameElementsAs(fans.stream().map(fan -> fan.name).toList());
    }

    private Runnable harmServers(String cell) {
        if (random.nextInt(3) == 0) {
            show.cluster.ok(new Write.Drain(Write.Target.CELL, cell, 60_000, true));
            return () -> show.cluster.ok(new Write.CancelDrain(Write.Target.CELL, cell));
        }
        Kind kind = pick(List.of(Kind.CRASH, Kind.PAUSE, Kind.LOSSY, Kind.DEAF_TO_SERVERS, Kind.MUTE_TO_LISTENERS));
        return show.inject(kind, List.of(pick(show.nodes(Role.VOICE, cell)))).undo();
    }

    private Runnable harmDirectory(String cell) {
        if (random.nextInt(3) == 0) {
            Kind kind = pick(List.of(Kind.POWER_LOSS, Kind.SLOW_DISK, Kind.LOSSY, Kind.PAUSE));
            return show.inject(kind, show.nodes(Role.DIRECTORY, cell)).undo();
        }
        Kind kind = pick(List.of(Kind.CRASH, Kind.PAUSE, Kind.DISK_LOSS, Kind.DELAY, Kind.CUT_FROM_VOICE_SERVERS));
        return show.inject(kind, show.leaders(cell).stream().limit(1).toList()).undo();
    }

    private void churn(int steps, Roster roster) {
        for (int step = 0; step < steps; step++) {
            act(pick(fans));
            show.runFor(random.nextLong(300 * MS));
            assertListed();
            assertFound(pick(fans));
            if (random.nextInt(8) == 0) {
                roster.poll();
            }
            forgetTheReplaced();
        }
    }

    private void act(Fan fan) {
        List<Fan> devices =
                fans.stream().filter(each -> each.name.equals(fan.name)).toList();
        if (!devices.stream().allMatch(Fan::hears)) {
            return; // A device that has yet to join has no rank.
        }
        int draw = random.nextInt(20);
        if (draw < 9 && restoresSaves) {
            older.addAll(devices);
            if (draw < 7) {
                fan.phone.kill();
                fans.remove(fan);
            }
            ListenerOptions saved = anySave(fan);
            fans.add(random.nextBoolean() ? fan.startAnotherApp(saved) : show.join(fan.name, saved));
        } else if (draw < 9) {
            Fan restarted = fan.restart(fan.receiptOfTheSameDevice());
            fans.set(fans.indexOf(fan), restarted);
            if (older.contains(fan)) {
                older.add(restarted);
                older.addAll(devices); // It may take back a seat whose loss it had not heard of.
            }
        } else if (draw < 16) {
            String cell = anyCell();
            fan.phone.post(() -> fan.machine.moveTo(cell));
        } else if (draw < 19) {
            older.addAll(devices);
            fans.add(show.join(fan.name, ListenerOptions.DEFAULT.preferring(anyCell())));
        } else {
            show.cluster.ok(new Write.RemoveParticipant(ROOM, fan.name));
            fans.removeAll(devices);
            removed.addAll(devices);
            if (restoresSaves) {
                removed.add(fan.startAnotherApp(anySave(fan)));
            }
            fans.addAll(show.join(1, anyCell()));
        }
    }

    /** Saves a receipt and a resumption, and picks one of those or of the participant's earlier ones, used or not. */
    private ListenerOptions anySave(Fan fan) {
        List<ListenerOptions> own = saves.computeIfAbsent(fan.name, _ -> new ArrayList<>());
        own.add(ListenerOptions.DEFAULT.resuming(fan.machine.receipt()));
        own.add(ListenerOptions.DEFAULT.restoring(fan.machine.resumption()));
        return pick(own).preferring(random.nextInt(4) == 0 ? anyCell() : "");
    }

    private void forgetTheReplaced() {
        for (Fan fan : List.copyOf(fans)) {
            if (fan.machine.state() == ListenerState.ENDED) {
                assertThat(older.contains(fan) && fan.machine.cause() == Cause.REPLACED)
                        .as("%s, last at %s, was replaced by a newer device", fan, fan.seat())
                        .isTrue();
                fans.remove(fan);
            }
        }
    }

    private void assertListed() {
        Map<Fan, Seating> before = new LinkedHashMap<>();
        fans.stream().filter(Fan::hears).forEach(fan -> before.put(fan, fan.seat()));
        Read.ListenerPage page = show.cluster.ok(new Read.ListListeners(ROOM, "", 200));
        before.forEach((fan, seat) -> {
            if (fan.hears() && seat.equals(fan.seat()) && !page.silentCells().contains(seat.cell())) {
                assertThat(page.listeners().stream()
                                .anyMatch(each -> each.participant().equals(fan.name)))
                        .as("%s at %s is listed", fan, seat)
                        .isTrue();
            }
        });
    }

    private void assertFound(Fan fan) {
        Seating seat = fan.seat();
        Read.Assignment found = show.cluster.ok(new Read.GetAssignment(ROOM, fan.name));
        if (seat != null && fan.hears() && !found.silentCells().contains(seat.cell())) {
            assertThat(found.generation())
                    .as("%s at %s, found as %s", fan, seat, found)
                    .isGreaterThanOrEqualTo(seat.generation());
        }
    }

    private String anyCell() {
        return Layout.cellName(random.nextInt(CELLS));
    }

    private <T> T pick(List<T> from) {
        return from.get(random.nextInt(from.size()));
    }
}
