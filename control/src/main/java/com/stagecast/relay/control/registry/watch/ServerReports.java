package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.uplink.CellRecords.Server;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What is known of the voice servers: from their own cell's directory, or while that is silent or does not hear them from its bridges. */
public final class ServerReports {
    private final Map<String, Server> reports = new HashMap<>();
    private final List<String> silentCells;
    private final Set<String> bridged;
    private final Rolls rolls;

    public ServerReports(Catalog catalog, Voters voters, Rolls rolls, CellSurvey.Replies<List<Server>> replies) {
        this.rolls = rolls;
        silentCells = replies.silentCells();
        bridged = catalog.nodes(Role.BRIDGE).stream()
                .filter(bridge -> voters.isHeard(bridge.name()))
                .map(Node::cell)
                .collect(Collectors.toSet());
        replies.byCell()
                .forEach((cell, servers) -> servers.forEach(server -> {
                    Node node = catalog.node(server.name());
                    if (node != null && node.cell().equals(cell)) {
                        reports.put(server.name(), server);
                    }
                }));
        // A directory that hears no bridge of its cell keeps dead servers on record, with their last figures.
        catalog.nodes(Role.VOICE).stream()
                .filter(server -> !isSeen(server) && !runsUnseen(server))
                .forEach(server -> reports.remove(server.name()));
    }

    /** The last word of a server that is running, as far as anybody knows. */
    public Optional<Server> of(Node server) {
        return Optional.ofNullable(reports.get(server.name()));
    }

    /** Whether its directory lists it, and its figures are of now. */
    public boolean isSeen(Node server) {
        Server report = reports.get(server.name());
        return report != null && report.isHeard();
    }

    /** A server with no listeners asks for no room, so it cannot tell that its bridges are gone. */
    public boolean works(Node server) {
        Server report = reports.get(server.name());
        return report != null && report.isHeard() && report.vitals().fed() && bridged.contains(server.cell());
    }

    /** Whether a speaker who has the floor is known to come in through it. Of a server that its directory does not hear, the brokers say. */
    public boolean isOnAir(Node server) {
        Server report = reports.get(server.name());
        return (report != null && report.vitals().onAir() > 0)
                || (!isSeen(server) && rolls.speakers.isOnAirThrough(server.name()));
    }

    /** Whether it may be there, with nobody to say who is on it. */
    public boolean mayRunUnseen(Node server) {
        return !isSeen(server) && silentCells.contains(server.cell()) && rolls.mayBeFed(server.name());
    }

    /** The same, but any one broker's word that it is gone will do, or a dead cell could not be drained while another is away. */
    public boolean runsUnseen(Node server) {
        return mayRunUnseen(server) && (rolls.hears(server.name()) || !rolls.isCalledByAny());
    }

    /** Whether neither its directory nor its bridges know of it, which a member that hears neither cannot say. */
    public boolean isGone(Node server) {
        return !isSeen(server) && !mayRunUnseen(server);
    }

    public long mostListeners(Node server) {
        Server report = reports.get(server.name());
        return report != null ? report.listeners() : mostUnlisted(server);
    }

    /** A server that runs unseen, and that no directory lists, may be full. */
    public long mostUnlisted(Node server) {
        return !reports.containsKey(server.name()) && runsUnseen(server) ? server.seats() : 0;
    }

    /** Of all servers that are listed. */
    public long listeners() {
        return reports.values().stream().mapToLong(Server::listeners).sum();
    }
}
