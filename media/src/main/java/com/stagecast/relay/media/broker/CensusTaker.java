package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Tells the cells which floor holders are here, and the registry of every speaker and of the servers that bridges hear. */
final class CensusTaker {
    /** A departure is announced in six calls running. If all are lost, the registry asks. */
    static final int FORGOTTEN_AFTER_CALLS = Census.CHANCES + 6;

    /** Speakers of whom there is no news take turns, about this many at a time. */
    private static final int UNCHANGED_PER_CALL = 250;

    /** About 700 speakers. */
    private static final int DATAGRAMS_PER_BURST = 16;

    private final Mesh mesh;
    private final Airtime airtime;
    private final Microphones microphones;
    private final Set<String> nodes = new LinkedHashSet<>();
    private int longestWait = 1;
    private long calledNs;
    private long lastPlace;

    /** When one speaker is next named. */
    static final class Naming {
        private Census.@Nullable Present last;
        private int repeatsLeft;
        private int callsToTurn;

        /** In the order of recounts, from the first call that finds the speaker here. */
        private long place;

        /** A change of bit rate is no news, since each pause makes one. */
        boolean isDue(Census.Present line, int wait) {
            if (last == null
                    || last.sound() != line.sound()
                    || !last.sources().equals(line.sources())
                    || !last.ingestNodes().equals(line.ingestNodes())) {
                last = line;
                repeatsLeft = Census.CHANCES;
            }
            boolean isDue = --callsToTurn <= 0 || repeatsLeft > 0;
            callsToTurn = callsToTurn <= 0 ? wait : Math.min(callsToTurn, wait);
            repeatsLeft = Math.max(0, repeatsLeft - 1);
            return isDue;
        }
    }

    CensusTaker(Mesh mesh, Airtime airtime, Microphones microphones) {
        this.mesh = mesh;
        this.airtime = airtime;
        this.microphones = microphones;
    }

    void onMessage(Link from, Reader in) {
        Census.read(in, line -> {
            switch (line) {
                case Census.Server(String name)
                when from.role() == Role.BRIDGE -> {
                    Node node = mesh.catalog().node(name);
                    if (node != null && node.cell().equals(from.cell())) {
                        nodes.add(name);
                    }
                }
                case Census.Query(long room, String speaker)
                when from.role() == Role.REGISTRY -> {
                    Microphone microphone = microphones.find(room, speaker);
                    Census.Line answer = microphone != null && microphone.callsMissed < Census.CHANCES
                            ? present(microphone, holds(microphone))
                            : new Census.Absent(room, speaker);
                    new Census(List.of(from)).add(answer).finish();
                }
                case Census.Recount asked when from.role() == Role.REGISTRY -> recount(from, asked);
                default -> throw new MalformedException("not a line of a census for a broker");
            }
        });
    }

    void call(long nowNs, int connections, LongConsumer holderIsHere) {
        longestWait = 1 + connections / UNCHANGED_PER_CALL;
        long lastNs = calledNs;
        calledNs = nowNs;
        Census roll = new Census(mesh.links(Role.REGISTRY));
        nodes.forEach(roll::node);
        nodes.clear();
        microphones.forEach(microphone -> {
            Room monitored = microphone.hasMonitor(nowNs) ? mesh.catalog().room(microphone.room) : null;
            if (monitored != null && monitored.options().emptyTimeoutS() != 0) {
                roll.add(new Census.Monitored(microphone.room));
            }
            // A muted encoder's frames are far enough apart for its edge to pass for idle between them.
            boolean spoke = microphone.weigh(nowNs);
            boolean attended = microphone.isAttended(nowNs);
            if (!spoke && !attended && !microphone.wasAttendedSince(lastNs)) {
                onMissed(microphone, roll);
                return;
            }
            microphone.callsMissed = 0;
            if (microphone.naming.place == 0) {
                microphone.naming.place = ++lastPlace;
            }
            boolean holds = holds(microphone);
            if (holds
                    && attended
                    && !microphone.speaker.equals(Names.STAGE)) { // a stage is here while one of its voices is
                holderIsHere.accept(microphone.room);
            }
            Census.Present line = present(microphone, holds);
            if (microphone.naming.isDue(line, longestWait)) {
                roll.add(line);
            }
        });
        roll.finish();
    }

    /** Whoever comes later is news, and is named to every member by the next calls. */
    private void recount(Link member, Census.Recount asked) {
        List<Microphone> rest = new ArrayList<>();
        microphones.forEach(microphone -> {
            if (microphone.naming.place > asked.after() && microphone.callsMissed < Census.CHANCES) {
                rest.add(microphone);
            }
        });
        rest.sort(Comparator.comparingLong(microphone -> microphone.naming.place));
        Census answer = new Census(List.of(member));
        long after = asked.after();
        long upTo = after;
        int datagramsLeft = DATAGRAMS_PER_BURST;
        for (Microphone microphone : rest) {
            Census.Present line = present(microphone, holds(microphone));
            if (!answer.hasRoomFor(line)) {
                datagramsLeft--;
                answer.add(new Census.Recounted(asked.id(), after, upTo, datagramsLeft == 0))
                        .finish();
                if (datagramsLeft == 0) {
                    return;
                }
                after = upTo;
            }
            answer.add(line);
            upTo = microphone.naming.place;
        }
        answer.add(new Census.Recounted(asked.id(), after, Census.Recounted.END, true))
                .finish();
    }

    private static void onMissed(Microphone microphone, Census roll) {
        microphone.naming.last = null;
        microphone.callsMissed = Math.min(microphone.callsMissed + 1, FORGOTTEN_AFTER_CALLS);
        if (microphone.callsMissed >= Census.CHANCES && microphone.callsMissed < FORGOTTEN_AFTER_CALLS) {
            roll.add(new Census.Absent(microphone.room, microphone.speaker));
        }
    }

    private boolean holds(Microphone microphone) {
        Room room = mesh.catalog().room(microphone.room);
        if (room == null) {
            return false;
        }
        String holder = airtime.speakerOf(room);
        return holder.equals(microphone.speaker)
                || (holder.equals(Names.STAGE) && room.stage().voice(microphone.speaker) != null);
    }

    private Census.Present present(Microphone microphone, boolean holds) {
        List<String> ingestNodes = holds
                ? microphone
                        .ingestNodes(calledNs)
                        .filter(name -> mesh.catalog().node(name) != null)
                        .toList()
                : List.of();
        return new Census.Present(
                microphone.room,
                microphone.speaker,
                holds ? soundOf(microphone) : Census.Sound.IN_TIME,
                microphone.kbitPerS(),
                longestWait,
                ingestNodes,
                sourcesOf(microphone));
    }

    /** A source may claim any text as its node. */
    private List<Census.Source> sourcesOf(Microphone microphone) {
        List<Census.Source> sources = microphone.sources(calledNs);
        return sources.isEmpty()
                ? sources
                : sources.stream()
                        .map(each -> mesh.catalog().node(each.node()) != null
                                ? each
                                : new Census.Source(each.id(), "", each.live(), each.tookOver()))
                        .toList();
    }

    private Census.Sound soundOf(Microphone holder) {
        if (holder.isLate()) {
            return Census.Sound.LATE;
        }
        return holder.soundedNs <= calledNs - Census.SILENT_AFTER_NS ? Census.Sound.SILENT : Census.Sound.IN_TIME;
    }
}
