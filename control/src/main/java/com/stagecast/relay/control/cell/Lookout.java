package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.seating.ServerLease;
import com.stagecast.relay.control.uplink.CellRecords;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.DirectoryMessage.Heartbeat;
import com.stagecast.relay.core.directory.DirectoryMessage.Sighting;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a member knows of its cell's voice servers. One that it does not hear may be dead, or cut off and playing on.
 * Audio reaches a server only through a bridge, so the bridges are asked which. If a bridge is silent too, the registry knows from
 * its broker.
 */
final class Lookout {
    private static final long ASK_AFTER_NS = 500 * Timing.MS;

    /** By then a bridge has missed a server that died, and has been asked again. */
    private static final long MISSED_AFTER_NS = 1250 * Timing.MS;

    private static final long SIGHTING_LIFE_NS = Timing.SECOND;

    /** A dead server's claims end by then, unless the directory had no leader. */
    private static final long CLAIMS_END_NS = 6 * Timing.SECOND;

    private final Env env;
    private final Mesh mesh;
    private final String cell;
    private final Function<String, @Nullable ServerLease> leases;
    private final Map<String, Beat> heartbeats = new HashMap<>();
    private final Map<Witness, Dated> sightings = new HashMap<>();
    private final Map<Witness, Dated> registrysWords = new HashMap<>();
    private final Writer out = new Writer();

    private record Dated(Sighting word, long atNs) {}

    /** Both times are on this member's clock. */
    private record Beat(Heartbeat word, long atNs, long recordedNs) {}

    private record Witness(String node, String server) {}

    Lookout(NodeContext context, Mesh mesh, Function<String, @Nullable ServerLease> leases) {
        env = context.env();
        cell = context.self().cell();
        this.mesh = mesh;
        this.leases = leases;
    }

    void onHeartbeat(Link server, Heartbeat heartbeat) {
        long recordedNs = server.clock().earliestLocalNs(heartbeat.recordedUs(), env.nowNs());
        heartbeats.put(server.node(), new Beat(heartbeat, env.nowNs(), recordedNs));
    }

    /** Whoever moved to a live server of the cell before this time is on record there. */
    long recordedNs() {
        long earliestNs = env.nowNs();
        for (Map.Entry<String, Beat> each : heartbeats.entrySet()) {
            Beat last = each.getValue();
            if (env.nowNs() - last.atNs() < MISSED_AFTER_NS || !seemsDead(each.getKey())) {
                earliestNs = Math.min(earliestNs, last.recordedNs());
            }
        }
        return earliestNs;
    }

    void onSighting(Link from, Sighting sighting) {
        if (mesh.catalog().node(sighting.server()) != null) {
            (from.role() == Role.REGISTRY ? registrysWords : sightings)
                    .put(new Witness(from.node(), sighting.server()), new Dated(sighting, env.nowNs()));
        }
    }

    void onRound() {
        heartbeats.keySet().removeIf(server -> mesh.catalog().node(server) == null);
        for (Map<Witness, Dated> words : List.of(sightings, registrysWords)) {
            words.values().removeIf(sighting -> env.nowNs() - sighting.atNs() > SIGHTING_LIFE_NS);
        }
        names(Role.VOICE).filter(server -> silentNs(server) >= ASK_AFTER_NS).forEach(server -> {
            new DirectoryMessage.Missing(server).write(out);
            mesh.links(Role.BRIDGE).forEach(bridge -> bridge.send(out));
        });
    }

    boolean hears(String server) {
        return silentNs(server) < MISSED_AFTER_NS;
    }

    /** The servers that may be running. Of one whose seats this leader lacks, it gives the count of the last heartbeat. */
    List<CellRecords.Server> servers() {
        return names(Role.VOICE)
                .filter(server -> leases.apply(server) != null
                        || (statedClaims(server) > 0 && (hears(server) || !seemsDead(server))))
                .map(server -> new CellRecords.Server(server, listeners(server), vitals(server), hears(server)))
                .toList();
    }

    /** See {@link CellRecords#partners}. */
    List<String> partners(String server) {
        if (!mayHavePlayers(server)) {
            return List.of();
        }
        List<Integer> own = partnersNamedBy(server);
        Stream<String> listed = names(Role.VOICE)
                .filter(other -> own.contains(Heartbeat.tagOf(other))
                        || partnersNamedBy(other).contains(Heartbeat.tagOf(server)));
        boolean hasRemoved = !names(Role.VOICE).map(Heartbeat::tagOf).toList().containsAll(own);
        return Stream.concat(hasRemoved ? Stream.of("") : Stream.empty(), listed)
                .toList();
    }

    private List<Integer> partnersNamedBy(String server) {
        Beat last = heartbeats.get(server);
        return last != null && mayHavePlayers(server) ? last.word().partners() : List.of();
    }

    /** A dead server's lease outlasts the time in which its standbys take its players for their own. */
    private boolean mayHavePlayers(String server) {
        return hears(server) || leases.apply(server) != null || !seemsDead(server);
    }

    private int listeners(String server) {
        ServerLease lease = leases.apply(server);
        return lease == null || (hears(server) && !isOnRecord(server)) ? statedClaims(server) : lease.listeners();
    }

    private Vitals vitals(String server) {
        Beat last = heartbeats.get(server);
        return last == null ? Vitals.UNKNOWN : last.word().vitals();
    }

    /** Whether a bridge has missed a server too, and none hears it; or it is no server of the cell any more. */
    boolean seemsDead(String server) {
        return mesh.catalog().node(server) == null
                || (names(Role.BRIDGE).anyMatch(bridge -> says(bridge, server, false))
                        && names(Role.BRIDGE).noneMatch(bridge -> says(bridge, server, true)));
    }

    /** Whether the registry knows of a bridge that hears it, though this member hears neither. */
    boolean playsOnCutOff(String server) {
        return registrysWords.values().stream()
                .map(Dated::word)
                .anyMatch(word -> word.server().equals(server) && word.isSure());
    }

    /** Whether the list is right, as far as anybody that this member hears can tell. */
    boolean isCurrent() {
        return names(Role.VOICE)
                .allMatch(server -> hears(server)
                        ? isOnRecord(server)
                                && keepsUp(server)
                                && vitals(server).strayPeers() == 0
                        : seemsDead(server) && !hasGhosts(server) && !hasUnknownListeners(server));
    }

    /** Whether each server that may be running has had all its seats committed. */
    boolean hasEveryReport() {
        return names(Role.VOICE).allMatch(server -> hears(server) ? isOnRecord(server) : seemsDead(server));
    }

    /** Whether it is sure that nobody hears without a claim on record. */
    boolean accountsForAll() {
        return names(Role.VOICE)
                .allMatch(server -> hears(server)
                        ? isOnRecord(server)
                        : isMissedByEveryBridge(server) || isMissedByTheBrokers(server));
    }

    /** Whether every server that it hears has reported all its seats. */
    boolean hasAllReports() {
        return names(Role.VOICE).filter(this::hears).allMatch(this::isOnRecord);
    }

    /** Whether some listeners may be failing over from a server whose seats this leader never learnt. */
    boolean expectsUnknownListeners() {
        return names(Role.VOICE).anyMatch(this::hasUnknownListeners);
    }

    long statedClaims() {
        return names(Role.VOICE).mapToLong(this::statedClaims).sum();
    }

    /** Asks what {@link #accountsForAll} cannot learn in the cell. */
    void askRegistry() {
        for (String server : unaccounted()) {
            new DirectoryMessage.Missing(server).write(out);
            mesh.links(Role.REGISTRY).forEach(member -> member.send(out));
        }
    }

    private boolean isMissedByTheBrokers(String server) {
        List<Boolean> seen = registrysWords.values().stream()
                .map(Dated::word)
                .filter(word -> word.server().equals(server))
                .map(Sighting::seen)
                .toList();
        return seemsDead(server) && !seen.isEmpty() && !seen.contains(true);
    }

    /** The silent servers that a bridge, silent too, may still be feeding. Only that bridge's broker can tell. */
    List<String> unaccounted() {
        return names(Role.VOICE)
                .filter(server -> !hears(server) && !isMissedByEveryBridge(server))
                .toList();
    }

    private boolean isMissedByEveryBridge(String server) {
        return names(Role.BRIDGE).allMatch(bridge -> says(bridge, server, false));
    }

    /** One that holds an earlier leader's lease may still be taking rejoins under it. */
    private boolean isOnRecord(String server) {
        Heartbeat last = Objects.requireNonNull(heartbeats.get(server)).word();
        ServerLease lease = leases.apply(server);
        return last.lease() == 0
                ? last.claims() == 0 && claims(server) == 0
                : lease != null && lease.id() == last.lease() && last.isCaughtUp();
    }

    /** It died before this leader learnt of its listeners, who may be hearing from standbys that have yet to claim them. */
    private boolean hasUnknownListeners(String server) {
        return leases.apply(server) == null && silentNs(server) < Upkeep.LEASE_NS && statedClaims(server) > 0;
    }

    private int statedClaims(String server) {
        Beat last = heartbeats.get(server);
        return last == null ? 0 : last.word().claims();
    }

    private boolean keepsUp(String server) {
        Beat last = Objects.requireNonNull(heartbeats.get(server));
        return env.nowNs() - last.recordedNs() < DirectoryMessage.MAX_LAG_NS
                && !last.word().hasUnlisted();
    }

    private boolean hasGhosts(String server) {
        return claims(server) > 0 && silentNs(server) > CLAIMS_END_NS && !playsOnCutOff(server);
    }

    private int claims(String server) {
        ServerLease lease = leases.apply(server);
        return lease == null ? 0 : lease.claims();
    }

    private boolean says(String bridge, String server, boolean seen) {
        Dated last = sightings.get(new Witness(bridge, server));
        return last != null && last.word().seen() == seen;
    }

    private long silentNs(String server) {
        Beat last = heartbeats.get(server);
        return last == null ? Long.MAX_VALUE : env.nowNs() - last.atNs();
    }

    private Stream<String> names(Role role) {
        return mesh.catalog().nodes(role, cell).stream().map(Node::name);
    }
}
