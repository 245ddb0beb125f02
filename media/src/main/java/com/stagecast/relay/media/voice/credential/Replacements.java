package com.stagecast.relay.media.voice.credential;

import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Generations;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.directory.Seat.At;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends the tickets of a device that another has replaced. The directory tells only the server that held the seat, but
 * the ticket opens any server of the cell, so that one tells the others. Past its bounds a ticket is left to lapse.
 */
public final class Replacements {
    /** One datagram to each peer at most, which is some 100 seats a second however large a stampede is. */
    private static final long TELL_EVERY_NS = 100 * Timing.MS;

    private static final int TELLINGS = 3;
    private static final int MAX_UNTOLD = 4096;
    private static final int MAX_REMEMBERED = 32_768;

    private final Env env;
    private final Mesh mesh;
    private final SequencedMap<At, Long> lapsesNs = new LinkedHashMap<>();
    private final Queue<Notice> untold = new ArrayDeque<>();
    private final Map<String, List<At>> forStandbys = new LinkedHashMap<>();
    private Consumer<At> watcher = _ -> {};
    private long tellAtNs;

    private record Notice(At replaced, int tellingsLeft) {}

    Replacements(Env env, Mesh mesh) {
        this.env = env;
        this.mesh = mesh;
        mesh.on(Topic.REPLACEMENTS, (link, in) -> {
            if (link.role() == Role.VOICE) {
                in.list(At::read).forEach(this::onTold);
            }
        });
    }

    /** The watcher hears of each seat that another server reports as replaced, or with generation 0 as freed. */
    public void watch(Consumer<At> newWatcher) {
        watcher = newWatcher;
    }

    /** A seat of this server has been replaced. Its standby, which might play to nobody, is told however many there are. */
    public void add(Pass pass, @Nullable String standby) {
        if (standby != null) {
            forStandbys.computeIfAbsent(standby, _ -> new ArrayList<>()).add(pass.assignment());
        }
        remember(pass.assignment());
        tell(pass.assignment());
    }

    /** Tells a standby that its listener's seat here has been freed. That ends no ticket. */
    public void addFreed(Seat seat, String standby) {
        forStandbys.computeIfAbsent(standby, _ -> new ArrayList<>()).add(seat.at(0));
    }

    private void tell(At replaced) {
        if (untold.size() < MAX_UNTOLD) {
            untold.add(new Notice(replaced, TELLINGS));
        } else {
            env.counters().dropped("replacement_untold").increment();
        }
    }

    /**
     * A device has used up its generations, and goes on under the given one. An app that does not say that it restores may still
     * show one of its earlier receipts, which would rank it below its last session.
     */
    public void addOutgrown(At next) {
        remember(device(next.seat(), next.generation() - 1));
        tell(device(next.seat(), next.generation() - 1));
    }

    /** A session's seat has gone to somebody else, so its ticket lapses at once. */
    public void addGivenAway(At session) {
        remember(givenAway(session));
        tell(givenAway(session));
    }

    /** Its ticket has served a second device here, which must not just come back with it. */
    public void barHere(At session) {
        remember(givenAway(session));
    }

    boolean isGivenAway(At session) {
        return contains(givenAway(session));
    }

    /** Its number is above every generation, so it does not say that the session was replaced. */
    private static At givenAway(At session) {
        return session.seat().at(Receipt.GENERATION_LIMIT + session.generation());
    }

    boolean isOutgrown(At session) {
        return contains(device(session.seat(), session.generation()));
    }

    /** Stands for all of a device's sessions. Its number is far below any generation, so it ends no ticket. */
    private static At device(Seat seat, long generation) {
        return seat.at(generation / Generations.PER_DEVICE);
    }

    boolean contains(At session) {
        return lapsesNs.containsKey(session);
    }

    void step(long nowNs) {
        while (!lapsesNs.isEmpty() && lapsesNs.firstEntry().getValue() <= nowNs) {
            lapsesNs.pollFirstEntry();
        }
        if (nowNs >= tellAtNs && !(untold.isEmpty() && forStandbys.isEmpty())) {
            tellAtNs = nowNs + TELL_EVERY_NS;
            List<At> forAll = nextToTell();
            Writer out = message(forAll);
            for (Link peer : mesh.links(Role.VOICE)) {
                if (!forAll.isEmpty()) {
                    peer.send(out);
                }
                DirectoryMessage.inParts(forStandbys.getOrDefault(peer.node(), List.of()), At::seat)
                        .forEach(part -> peer.send(message(part)));
            }
            forStandbys.clear();
        }
    }

    private static Writer message(List<At> replaced) {
        return new Writer().choice(Topic.REPLACEMENTS).list(replaced, (to, each) -> each.write(to));
    }

    private List<At> nextToTell() {
        List<At> batch = new ArrayList<>();
        int bytes = 0;
        for (int left = untold.size(); left > 0; left--) {
            bytes += DirectoryMessage.bytesOf(untold.element().replaced().seat());
            if (bytes > DirectoryMessage.MAX_SEAT_BYTES) {
                break;
            }
            Notice notice = untold.remove();
            batch.add(notice.replaced());
            if (notice.tellingsLeft() > 1) {
                untold.add(new Notice(notice.replaced(), notice.tellingsLeft() - 1));
            }
        }
        return batch;
    }

    private void onTold(At replaced) {
        if (replaced.generation() != 0) {
            remember(replaced);
        }
        watcher.accept(replaced);
    }

    private void remember(At replaced) {
        lapsesNs.putLast(replaced, env.nowNs() + Renewal.LIFE_MS * Timing.MS);
        if (lapsesNs.size() > MAX_REMEMBERED) {
            lapsesNs.pollFirstEntry();
        }
    }
}
