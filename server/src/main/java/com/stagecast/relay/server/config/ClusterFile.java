package com.stagecast.relay.server.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Capacity;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The one TOML file that describes a cluster. It holds no secret.
 *
 * @param development whether the layout may lack the {@link Redundancy} that the promises need
 * @param catalogMib the catalog's budget, if the file sets one
 * @param recordings where they are kept, if the file says so
 */
public record ClusterFile(
        List<NodeConfig> nodes, boolean development, OptionalInt catalogMib, Optional<StoreSettings> recordings) {
    /** The line that marks a file as for development. It goes before the first node. */
    public static final String DEVELOPMENT_MARK = "development = true";

    public static final String DEFAULT_REGION = "home";
    public static final int DEFAULT_PORT = 7400;
    public static final int DEFAULT_SEATS = 8000;

    /** About 1,000,000 rooms, which a registry holds on a host of 6 GiB. */
    public static final int DEFAULT_CATALOG_MIB = 256;

    /** For a file from before the setting, whose nodes may have no heap for more. */
    private static final int UNSET_CATALOG_MIB = 32;

    private static final int MAX_CATALOG_MIB = 4096;
    private static final long MIB = 1 << 20;

    /** A cluster for development, as a rig builds one. */
    public ClusterFile(List<NodeConfig> nodes) {
        this(nodes, true);
    }

    public ClusterFile(List<NodeConfig> nodes, boolean development) {
        this(nodes, development, development ? OptionalInt.empty() : OptionalInt.of(DEFAULT_CATALOG_MIB));
    }

    public ClusterFile(List<NodeConfig> nodes, boolean development, OptionalInt catalogMib) {
        this(nodes, development, catalogMib, Optional.empty());
    }

    public ClusterFile with(StoreSettings store) {
        return new ClusterFile(nodes, development, catalogMib, Optional.of(store));
    }

    /** A cluster for development, of nodes that each bind the address that they advertise. */
    public static ClusterFile of(List<Node> nodes) {
        return new ClusterFile(nodes.stream().map(NodeConfig::of).toList());
    }

    public static ClusterFile read(Path file) throws IOException {
        return read(file, HostNames.recordedBeside(file));
    }

    /** Looks up the DNS names of a file afresh, and returns what is to be {@linkplain HostNames recorded} of them. */
    public static String lookUpNames(Path file) throws IOException {
        HostNames names = new HostNames();
        read(file, names);
        return names.record();
    }

    private static ClusterFile read(Path file, HostNames names) throws IOException {
        String toml = Table.load(file);
        try {
            return parse(toml, names);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    /** Throws {@link IllegalArgumentException}, with the place and the cause, for a file that is not right. */
    public static ClusterFile parse(String toml) {
        return parse(toml, new HostNames());
    }

    private static ClusterFile parse(String toml, HostNames names) {
        ClusterFile file = Table.parse(toml, top -> {
            // A later build takes its new keys only beside this one, so that they do not stop a host which goes back.
            if (top.whole("format", Levels.FIRST, Levels.FIRST, Integer.MAX_VALUE) > Levels.OWN.highest()) {
                top.passOverUnknownKeys();
            }
            top.allow(List.of("development", "catalog_mib", "recordings", "node"));
            return new ClusterFile(
                    top.tables("node", in -> NodeTable.read(in, names)),
                    top.flag("development"),
                    top.has("catalog_mib")
                            ? OptionalInt.of(top.whole("catalog_mib", 0, (int) (Capacity.LEAST / MIB), MAX_CATALOG_MIB))
                            : OptionalInt.empty(),
                    top.has("recordings")
                            ? Optional.of(top.table("recordings", StoreSettings::read))
                            : Optional.empty());
        });
        Soundness.check(file.seeds());
        if (!file.development
                && file.recordings.isEmpty()
                && !file.nodes(Role.RECORDER).isEmpty()) {
            throw new IllegalArgumentException(
                    "recorders need a store that they share. Add a [recordings] table, as docs/recording.md says");
        }
        return file;
    }

    /** Why this layout is refused, with the remedy. It is empty for one that is redundant, or for development. */
    public Optional<String> refusal() {
        return development
                ? Optional.empty()
                : Redundancy.shortfall(seeds())
                        .map(shortfall -> shortfall + ", or begin cluster.toml with \"" + DEVELOPMENT_MARK
                                + "\" to run without the promises");
    }

    /** Throws {@link IllegalArgumentException} with the {@link #refusal}, if there is one. */
    public void requireRedundancy() {
        refusal().ifPresent(why -> {
            throw new IllegalArgumentException(why);
        });
    }

    /** Throws {@link IllegalArgumentException} for a file that leaves it open, since its cluster may need more than the default. */
    public void requireCatalogBudget() {
        if (!development && catalogMib.isEmpty()) {
            throw new IllegalArgumentException(
                    "cluster.toml must say how large the catalog may grow. Begin it with \"catalog_mib = "
                            + DEFAULT_CATALOG_MIB
                            + "\" for up to 60,000 rooms at once, or with more or less in proportion. docs/sizing.md gives the heap that each node then needs");
        }
    }

    /** A cluster for development has no budget unless it sets one, so that it runs in whatever heap it is given. */
    public long catalogBudgetBytes() {
        return development && catalogMib.isEmpty() ? NodeContext.NO_BUDGET : catalogMib.orElse(UNSET_CATALOG_MIB) * MIB;
    }

    /** Throws {@link IllegalArgumentException} if a full catalog would not fit this node's heap. */
    public void requireRoomForCatalog(Node node, long heapBytes) {
        long needed = Capacity.heapFor(node, catalogBudgetBytes());
        if (catalogBudgetBytes() != NodeContext.NO_BUDGET && heapBytes < needed) {
            throw new IllegalArgumentException(
                    "%s has a heap of %d MiB, and needs %d for a catalog of %d. Raise -Xmx in $STAGECAST_JAVA_OPTS, or lower catalog_mib in cluster.toml"
                            .formatted(
                                    node.name(),
                                    heapBytes / MIB,
                                    Math.ceilDiv(needed, MIB),
                                    catalogBudgetBytes() / MIB));
        }
    }

    public List<Node> seeds() {
        return nodes.stream().map(NodeConfig::node).toList();
    }

    public List<NodeConfig> nodes(Role role) {
        return nodes.stream().filter(config -> config.node().has(role)).toList();
    }

    public List<String> names() {
        return nodes.stream().map(NodeConfig::name).toList();
    }

    public NodeConfig node(String name) {
        return nodes.stream()
                .filter(config -> config.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "the cluster file has no node \"" + name + "\"; it has " + String.join(", ", names())));
    }

    public String toToml() {
        TomlMapper toml = new TomlMapper();
        try {
            StringBuilder out = new StringBuilder("# A Stagecast cluster. docs/configuration.md explains each key.\n");
            if (development) {
                out.append(DEVELOPMENT_MARK + "\n");
            }
            catalogMib.ifPresent(mib -> out.append("catalog_mib = " + mib + "\n"));
            if (recordings.isPresent()) {
                out.append("\n[recordings]\n")
                        .append(toml.writeValueAsString(recordings.get().write()));
            }
            for (NodeConfig node : nodes) {
                out.append("\n[[node]]\n").append(toml.writeValueAsString(NodeTable.write(node)));
            }
            return out.toString();
        } catch (JsonProcessingException e) {
            throw new AssertionError("strings, numbers and lists are all TOML", e);
        }
    }
}
