package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Device;
import com.stagecast.relay.drill.rig.LinkModel;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Seating;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Finds when one cell starts to work, by sending it a fresh listener every so often. It belongs to the director. */
final class Scouts {
    private static final long EVERY_NS = 250 * Timing.MS;
    private static final long LIFE_NS = 3 * Timing.SECOND;

    private final Stage stage;
    private final Crew crew;
    private final RandomGenerator random; // the crew's
    private final List<Search> searches = new ArrayList<>();
    private int sent;

    private record Search(int number, String cell, boolean needsAudio, LongConsumer done) {}

    Scouts(Stage stage, Crew crew) {
        this.stage = stage;
        this.crew = crew;
        random = stage.scenario.seeds().stream("canaries", 0);
    }

    /** Says when the cell's directory first commits a join. */
    void untilSeated(String cell, LongConsumer done) {
        start(new Search(sent, cell, false, done));
    }

    /** Says when a listener first plays a frame there. */
    void untilHeard(String cell, LongConsumer done) {
        start(new Search(sent, cell, true, done));
    }

    /** Those that have not succeeded count up to now. */
    void finish() {
        List.copyOf(searches).forEach(search -> end(search, stage.nowNs()));
    }

    private void start(Search search) {
        searches.add(search);
        send(search);
    }

    private void send(Search search) {
        if (searches.contains(search)) {
            String name = "canary-" + ++sent;
            crew.soon(() -> join(search, name));
            stage.at(stage.nowNs() + EVERY_NS, () -> send(search));
        }
    }

    private void end(Search search, long atNs) {
        if (searches.remove(search)) {
            search.done.accept(atNs);
        }
    }

    private void join(Search search, String name) {
        String room = stage.programme.largest("").roomAt(stage.nowNs()).name();
        Device device = crew.open(LinkModel.PERFECT, random, Device.Watcher.NONE);
        ListenerMachine machine = new ListenerMachine(
                device.env(),
                stage.rig.relay(),
                stage.rig.token(name, room, Claims.Access.LISTENER),
                ListenerOptions.DEFAULT.preferring(search.cell),
                new Scout(search));
        device.run(machine);
        crew.at(stage.nowNs() + LIFE_NS, () -> {
            machine.leave();
            device.close();
        });
    }

    private final class Scout implements ListenerEvents {
        private final Search search;
        private boolean there;

        Scout(Search search) {
            this.search = search;
        }

        @Override
        public void onSeated(Seating seating) {
            there = seating.cell().equals(search.cell);
            if (!search.needsAudio) {
                report();
            }
        }

        @Override
        public void onFrame(Frame frame) {
            report();
        }

        private void report() {
            if (there) {
                there = false;
                long nowNs = stage.nowNs();
                stage.soon(() -> end(search, nowNs));
            }
        }
    }
}
