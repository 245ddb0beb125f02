package com.stagecast.relay.bench;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** {@link DeafListener}s on a few threads, each at an IP address of its own. */
final class DeafCrowd implements DeafAudience {

    private static final int LISTENERS_PER_THREAD = 15_000;

    /** For each listener that the measured server had: its requests to the others, and how many of them were made up. */
    record Requests(double all, double madeUp) {}

    private record Member(SwarmClient client, DeafListener listener) {}

    private final Trial trial;
    private final Testbed testbed;
    private final List<Section> sections = new ArrayList<>();
    private int started;

    DeafCrowd(Trial trial, Testbed testbed) throws IOException {
        this.trial = trial;
        this.testbed = testbed;
        int threads = Math.clamp(
                trial.listeners() * testbed.servers().size() / LISTENERS_PER_THREAD,
                1,
                Math.ceilDiv(trial.loadCpus().count(), 2));
        for (int i = 0; i < threads; i++) {
            sections.add(new Section(testbed.network().deafSwarm("deaf-" + i)));
        }
    }

    /**
     * The server that only supplies standbys has no cores to play to so many, so all but its last listeners give their
     * seats up again. Those fill it, or the measured server would hand it a part of its own.
     */
    @Override
    public void fill() {
        List<Node> servers = new ArrayList<>(testbed.servers());
        if (trial.standbys()) {
            Node other = servers.removeLast();
            fill(List.of(new Filling(List.of(other), false, Math.max(0, trial.listeners() - other.seats()))));
            fill(List.of(new Filling(List.of(other), true, freeSeats(other))));
        }
        List<Filling> fillings = new ArrayList<>();
        for (int i = 0; i < servers.size(); i++) {
            fillings.add(new Filling(List.copyOf(servers), true, freeSeats(servers.getFirst())));
            Collections.rotate(servers, 1);
        }
        fill(fillings);
    }

    private int freeSeats(Node server) {
        return Math.max(0, server.seats() - (int) testbed.scrape(server.name()).sum("listeners"));
    }

    private void fill(List<Filling> fillings) {
        long startNs = System.nanoTime();
        long progressNs = startNs;
        for (int missing = Integer.MAX_VALUE; missing > 0 && System.nanoTime() - progressNs < STALLED_AFTER_NS; ) {
            int before = missing;
            missing = fillings.stream().mapToInt(Filling::advance).sum();
            progressNs = missing < before ? System.nanoTime() : progressNs;
            Testbed.sleepUntil(System.nanoTime() + 5 * Timing.MS);
        }
        System.err.println(
                "The crowd has grown to " + started + " in " + (progressNs - startNs) / Timing.SECOND + " s.");
    }

    /** Notes who sits on the measured server, which is about to fail, and counts their requests from now on. */
    void watch() {
        sections.forEach(section -> section.swarm.ask(section::watch).join());
    }

    /**
     * Has those do what the real listeners beside them have done so far, since they cannot hear the failure themselves.
     * The same share moves. Whatever further requests the real ones have sent are made up with requests for help.
     */
    void follow(double movedShare, double requestsEach) {
        sections.forEach(section -> section.swarm.post(() -> section.follow(movedShare, requestsEach)));
    }

    Requests requests() {
        double all = 0;
        double madeUp = 0;
        int watched = 0;
        for (Section section : sections) {
            all += section.swarm.ask(() -> section.requests).join();
            madeUp += section.swarm.ask(() -> section.madeUp).join();
            watched += section.swarm.ask(() -> section.watched.size()).join();
        }
        return new Requests(all / watched, madeUp / watched);
    }

    @Override
    public void close() {
        sections.forEach(section -> section.swarm.close());
    }

    /** The listeners that one server is still to get. */
    private final class Filling {
        private final AtomicInteger settled = new AtomicInteger();
        private final DeafListener.Home home;
        private final int wanted;
        private int offered;

        Filling(List<Node> servers, boolean keepsSeat, int wanted) {
            this.wanted = wanted;
            home = new DeafListener.Home(testbed.relay().trust(), servers, keepsSeat, settled::incrementAndGet);
        }

        /** Starts as many as may be joining, and returns how many are not in yet. */
        int advance() {
            int in = settled.get();
            for (; offered < Math.min(wanted, in + MAX_JOINING * trial.cpusOf(0).count()); offered++) {
                Section section = sections.get(started % sections.size());
                String name = "deaf-" + started++;
                section.swarm.post(() -> section.start(home, testbed.token(name, 0, Claims.Access.LISTENER)));
            }
            return wanted - in;
        }
    }

    /** One thread's listeners. It belongs to that thread. */
    private final class Section {
        private final Swarm swarm;
        private final List<Member> members = new ArrayList<>();
        private List<Member> watched = List.of();
        private int moved;
        private int requests;
        private int madeUp;

        Section(Swarm swarm) {
            this.swarm = swarm;
        }

        void start(DeafListener.Home home, String token) {
            SwarmClient client = swarm.open();
            members.add(new Member(client, new DeafListener(client, home, token)));
            client.start(members.getLast().listener());
        }

        int watch() {
            watched = members.stream()
                    .filter(member -> member.listener().sitsOn(Testbed.SERVER))
                    .toList();
            watched.forEach(member -> member.client().tap(to -> requests += testbed.isMeasured(to) ? 0 : 1));
            return watched.size();
        }

        void follow(double movedShare, double requestsEach) {
            for (; moved < movedShare * watched.size(); moved++) {
                watched.get(moved).listener().move();
                act(watched.get(moved));
            }
            for (int owed = (int) (requestsEach * watched.size()) - requests; owed > 0; owed--) {
                Member member = watched.get(watched.size() - 1 - madeUp++ % watched.size());
                member.listener().askForHelp(Testbed.SERVER);
                act(member);
            }
        }

        /** At once, so that its requests are counted before any are made up for them. */
        private void act(Member member) {
            member.listener().onTick();
            member.client().wake();
        }
    }
}
