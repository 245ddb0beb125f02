package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.MessageTally;
import com.stagecast.relay.drill.rig.RoomSettings;
import com.stagecast.relay.drill.scenario.Turns;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one room through the control API: opens it, passes its floor round, and ends it. It belongs to the director. */
final class Chair {
    /** A hand-off is called back somewhere in this time, which spans its barrier. */
    private static final long STRAIGHT_BACK_NS = 600 * Timing.MS;

    private final Stage stage;
    private final ControlClient control;
    private final RoomPlan room;
    private final Turns turns;
    private final int speakers;
    private final Crew crew;
    private final Studio studio;
    private final RandomGenerator random;
    private int holder;
    private int awaited;
    private int turn;
    private boolean changing = true;
    private boolean forced;
    private boolean ended;

    Chair(Stage stage, ControlClient control, Crew crew, RoomPlan room, int speakers) {
        this.stage = stage;
        this.control = control;
        this.crew = crew;
        this.room = room;
        this.speakers = speakers;
        turns = room.group().turns();
        random = stage.scenario.seeds().stream("chair", room.number());
        studio = new Studio(crew, room, speakers, (speaker, grant) -> {
            stage.soon(() -> control.onHolder(room.name(), grant, turns.onStage() ? Names.STAGE : speaker));
        });
    }

    /** The task runs once the room exists and its floor is held. */
    void open(Runnable then) {
        awaited = random.nextDouble() < room.group().sameNameRace() ? 2 : 1;
        inStudio(Studio::start);
        RoomSettings settings = new RoomSettings(
                turns.fast(),
                stage.geography.regionOf(room.group()),
                room.group().tier());
        for (int i = awaited; i > 0; i--) {
            control.create(room.name(), settings, _ -> onCreated(then));
        }
    }

    /** Hands the floor on now, or as soon as the hand-off in progress has ended. */
    void force() {
        forced = true;
        if (!changing) {
            handOff();
        }
    }

    void inStudio(Consumer<Studio> task) {
        crew.soon(() -> task.accept(studio));
    }

    private void onCreated(Runnable then) {
        if (--awaited > 0) {
            return;
        }
        inStudio(Studio::connect);
        ControlClient.Done held = answer -> {
            onSettled(answer);
            new Announcer(stage, room).start();
            new Moderator(stage, room).start();
            then.run();
        };
        if (turns.onStage()) {
            control.setStage(
                    room.name(),
                    IntStream.range(0, speakers).mapToObj(Talker::nameOf).toList(),
                    held);
        } else {
            control.grant(room.name(), Talker.nameOf(holder), held);
        }
        if (stage.ends(room)) {
            // Its listeners are judged up to its end, so the frames on their way to them must get there.
            stage.at(room.closesNs() + Script.SLOT_NS, () -> {
                ended = true;
                inStudio(Studio::finish);
                control.end(room.name());
            });
        }
    }

    private void handOff() {
        changing = true;
        forced = false;
        if (turns.onStage()) {
            // Voices have no common order, so the next begins once the last can no longer be heard.
            holder = (holder + 1) % speakers;
            inStudio(_ -> studio.windDown(
                    0, () -> stage.at(stage.nowNs() + Timing.MAX_AGE_NS + Script.SLOT_NS, () -> onSettled(null))));
            return;
        }
        boolean stubborn = random.nextDouble() < turns.deposedKeepsSending().share();
        long keepsSendingNs = stubborn ? turns.deposedKeepsSending().forS().secondsAsNs(random) : 0;
        inStudio(_ -> studio.windDown(keepsSendingNs, () -> stage.soon(this::request)));
    }

    private void request() {
        if (ended) {
            return;
        }
        int last = holder;
        boolean contested = random.nextDouble() < turns.contested();
        boolean straightBack = random.nextDouble() < turns.straightBack();
        boolean alone = !contested && !straightBack;
        awaited = 1 + (contested ? 1 : 0) + (straightBack ? 1 : 0);
        grant(last + 1, alone);
        if (contested) {
            grant(last + 2, false);
        }
        if (straightBack) {
            stage.at(stage.nowNs() + random.nextLong(STRAIGHT_BACK_NS), () -> grant(last, false));
        }
    }

    private void grant(int speaker, boolean alone) {
        if (ended) {
            return;
        }
        long nowNs = stage.nowNs();
        inStudio(_ -> studio.onRequested(nowNs));
        control.grant(room.name(), Talker.nameOf(speaker % speakers), answer -> {
            if (answer != null && room.group().messages().isUsed()) {
                stage.tally.messages.fences.add(
                        new MessageTally.Fence(room.number(), answer.floor().grant(), stage.nowNs()));
            }
            if (alone) {
                onSettled(answer);
            } else if (--awaited == 0 && !ended) {
                control.read(room.name(), this::onSettled); // only the registry knows which came last
            }
        });
    }

    private void onSettled(@Nullable Room answer) {
        for (int i = 0; answer != null && i < speakers; i++) {
            holder = answer.floor().speaker().equals(Talker.nameOf(i)) ? i : holder;
        }
        int next = holder;
        long grant = answer == null ? 0 : answer.floor().grant();
        inStudio(_ -> studio.expect(next, grant));
        changing = false;
        int thisTurn = ++turn;
        long turnEndNs = Math.max(room.opensNs(), stage.nowNs()) + turns.turnS().secondsAsNs(random);
        if (forced) {
            handOff();
        } else if (turns.turnS().max() > 0 && turnEndNs < room.closesNs() - Timing.SECOND) {
            stage.at(turnEndNs, () -> {
                if (turn == thisTurn && !changing) {
                    handOff();
                }
            });
        }
    }
}
