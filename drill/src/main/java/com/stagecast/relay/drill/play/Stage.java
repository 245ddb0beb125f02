package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.record.Envelope;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.Share;
import com.stagecast.relay.drill.rig.SharedLink;
import com.stagecast.relay.drill.rig.StarvedHost;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.drill.scenario.Sharing;
import com.stagecast.relay.drill.scenario.Theft;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** What all parts of one host's play share. Every time that it takes or gives is on the scenario's clock. */
final class Stage {
    final Rig rig;
    final Scenario scenario;
    final Programme programme;
    final Geography geography;
    final Census census = new Census();

    /** The names of the cells, new ones last. Any thread. */
    final List<String> cells;

    /** The director's. */
    final Tally tally = new Tally();

    /** The listeners that are played here. */
    final Share share;

    final boolean isSoundCheck;

    /** Whether each stamp travels in an {@link Envelope}. */
    final boolean wrapsStamps;

    /** By the name of the link. */
    final Map<String, SharedLink> sharedLinks = new HashMap<>();

    /** The listeners are dealt round them, if there are any. */
    final List<StarvedHost> starvedHosts = new ArrayList<>();

    private final long leadNs;

    /** The scenario's second 0 is {@code leadNs} on the rig's clock. */
    Stage(Scenario scenario, Rig rig, long leadNs, Share share, boolean isSoundCheck) {
        this.leadNs = leadNs;
        this.share = share;
        this.isSoundCheck = isSoundCheck;
        this.rig = rig;
        this.scenario = scenario;
        wrapsStamps = scenario.habits().clients().hasRtp();
        geography = new Geography(scenario.scale(), rig.nodes());
        programme = new Programme(scenario);
        for (Scenario.LinkShare each : scenario.listenerLinks()) {
            Sharing sharing = each.link().shared();
            if (sharing != null) {
                sharedLinks.put(each.link().name(), new SharedLink(sharing, leadNs, scenario.runNs()));
            }
        }
        for (Theft theft : scenario.thefts()) {
            for (int i = 0; theft.isOfListeners() && i < theft.hosts().size(); i++) {
                starvedHosts.add(new StarvedHost(theft.ofMachine(i), leadNs + theft.atNs(), theft.listenerCostNs()));
            }
        }
        cells = new CopyOnWriteArrayList<>(rig.nodes().stream()
                .map(Node::cell)
                .filter(cell -> !cell.isEmpty())
                .distinct()
                .toList());
    }

    long nowNs() {
        return fromRig(rig.nowNs());
    }

    long fromRig(long rigNs) {
        return rigNs - leadNs;
    }

    long toRig(long timeNs) {
        return timeNs + leadNs;
    }

    boolean isOver() {
        return nowNs() >= scenario.runNs();
    }

    /** Whether a room is ended at its time. Those that see the show out stay, for the last audits. */
    boolean ends(RoomPlan room) {
        return isSoundCheck || room.closesNs() < scenario.runNs();
    }

    /** Has the director run a task. Any thread. */
    void at(long timeNs, Runnable task) {
        rig.at(toRig(timeNs), task);
    }

    void soon(Runnable task) {
        at(nowNs(), task);
    }
}
