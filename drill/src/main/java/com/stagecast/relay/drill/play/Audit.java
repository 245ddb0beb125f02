package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.history.Listing;
import com.stagecast.relay.drill.rig.Admin;
import com.stagecast.relay.drill.scenario.Seeds;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Seating;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the assignments of a sample of listeners again and again, and holds them against what each was told. */
final class Audit {
    private static final int LEAST_SAMPLE = 32;
    private static final int LISTENERS_PER_SAMPLE = 5000;

    private final Stage stage;
    private final long stride;
    private final Set<Subject> doubtful = new LinkedHashSet<>();
    private final Set<Subject> watched = new LinkedHashSet<>();
    private int reading;

    Audit(Stage stage) {
        this.stage = stage;
        long listeners = stage.scenario.places();
        long stated = stage.scenario.habits().lookUpsPerS() * Listing.READ_EVERY_NS / Timing.SECOND;
        stride = Math.max(1, listeners / (stated > 0 ? stated : LEAST_SAMPLE + listeners / LISTENERS_PER_SAMPLE));
    }

    boolean samples(int listener) {
        return Math.floorMod(Seeds.mix(listener), stride) == 0;
    }

    /** Any thread. */
    Subject watch(String room, String participant) {
        Subject subject = new Subject(room, participant);
        stage.at(stage.nowNs() + Listing.READ_EVERY_NS, subject::poll);
        return subject;
    }

    void readAll() {
        List.copyOf(watched).forEach(Subject::read);
    }

    /** Whether no answer is awaited, and no listener is missing that might yet turn up. */
    boolean isSettled() {
        return reading == 0 && doubtful.isEmpty();
    }

    /** One listener. Its crew tells it what happens, and the director does the rest. */
    final class Subject {
        private final String room;
        private final String participant;
        private final Listing listing;
        private volatile @Nullable Seating seating;
        private volatile long departedNs = Long.MAX_VALUE;
        private volatile boolean acknowledged;
        private boolean wasRead; // the crew's
        private volatile boolean troubled;
        private volatile boolean listened;
        private volatile long toldNs;

        private Subject(String room, String participant) {
            this.room = room;
            this.participant = participant;
            listing = new Listing(participant + " in " + room, stage.programme, stage.tally);
        }

        void onSeating(@Nullable Seating now, boolean hasOwnTroubles, boolean hasListened) {
            listened = hasListened;
            toldNs = stage.nowNs();
            troubled = hasOwnTroubles;
            seating = departedNs == Long.MAX_VALUE ? now : null; // one whose room is ending may still get its seat
            if (now != null && !wasRead) {
                wasRead = true;
                stage.soon(this::read);
            }
        }

        /** It may not listen yet. */
        void onAcknowledged() {
            acknowledged = true;
        }

        void onDeparted(long nowNs) {
            seating = null;
            departedNs = nowNs;
        }

        private void poll() {
            if (departedNs == Long.MAX_VALUE) {
                watched.add(this);
                read();
                stage.at(stage.nowNs() + Listing.READ_EVERY_NS, this::poll);
                return;
            }
            watched.remove(this);
            doubtful.remove(this);
            if (!acknowledged) {
                stage.at(
                        departedNs + Listing.SETTLES_NS,
                        () -> stage.rig.admin().readAssignment(room, participant, answer -> {
                            if (answer instanceof Admin.Answer.Done<Admin.Assignment> done) {
                                listing.onReadOfAbandoned(done.value(), departedNs, stage.nowNs());
                            }
                        }));
            }
        }

        private void read() {
            listing.onTurn(stage.nowNs());
            Seating told = seating;
            // A seat ends with its server, and an SDK that is still joining does not report that.
            if (told == null || (!listened && stage.programme.faultyNs(toldNs, stage.nowNs()) > 0)) {
                doubtful.remove(this);
                listing.onUnseated();
                return;
            }
            reading++;
            stage.rig.admin().readAssignment(room, participant, answer -> {
                reading--;
                listing.onTurn(stage.nowNs());
                doubtful.remove(this);
                if (told.equals(seating) && answer instanceof Admin.Answer.Done<Admin.Assignment> done) {
                    listing.onRead(told, troubled, done.value(), stage.nowNs());
                    if (listing.isInDoubt()) {
                        doubtful.add(this);
                    }
                }
            });
        }
    }
}
