package com.stagecast.relay.control.registry.upgrade;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Upgrade;
import com.stagecast.relay.control.ops.Upgrade.Step;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Fit;
import com.stagecast.relay.core.level.NodeBuild;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which build each node of the catalog runs, by what a member of the registry hears and what the cells' directories say. */
public final class Builds {
    private static final int MOST_CHARACTERS = 240;

    private final Mesh mesh;
    private final Catalog catalog;
    private final String self;
    private final Map<String, Map<String, NodeBuild>> byCell;

    public Builds(Mesh mesh, String self, Map<String, Map<String, NodeBuild>> byCell) {
        this.mesh = mesh;
        this.catalog = mesh.catalog();
        this.self = self;
        this.byCell = byCell;
    }

    public NodeBuild of(Node node) {
        if (node.name().equals(self)) {
            return mesh.levels().build();
        }
        Stream<NodeBuild> heard = node.roles().stream()
                .flatMap(role -> Stream.ofNullable(mesh.link(node.name(), role)))
                .map(Link::build);
        return Stream.concat(
                        heard,
                        Stream.ofNullable(
                                byCell.getOrDefault(node.cell(), Map.of()).get(node.name())))
                .max(Comparator.comparing(NodeBuild::fit))
                .orElse(NodeBuild.UNKNOWN);
    }

    /** No build without this level can run in the cell. */
    public int levelOf(String cell) {
        return Math.max(catalog.level(cell), mesh.levels().ofDirectory(cell));
    }

    /** Throws {@link RefusedException} unless every node that the raise concerns is heard, and has the level. */
    void check(Write.RaiseLevel raise) {
        Predicate<Node> concerns = node -> raise.cell().isEmpty() || node.cell().equals(raise.cell());
        if (catalog.cell(raise.cell()) != null && catalog.nodes().stream().noneMatch(concerns)) {
            throw new RefusedException(
                    Problem.CONFLICT, raise.cell() + " has no nodes, so nothing shows that the level exists");
        }
        List<String> unheard = names(concerns, build -> build.fit() == Fit.UNKNOWN);
        List<String> tooOld = names(concerns, build -> build.fit() != Fit.UNKNOWN && lacks(build, raise.level()));
        // Only a raise of the whole cluster lets a node that is too new work.
        List<String> tooNew = names(
                concerns,
                build -> build.levels().lowest()
                        > (raise.cell().isEmpty() ? raise.level() : catalog.level(Level.CLUSTER)));
        String why = Stream.of(
                        sentence("These nodes are too old for it: ", tooOld),
                        sentence("These are too new: ", tooNew),
                        sentence("These are not heard, so start or remove them: ", unheard))
                .collect(Collectors.joining());
        if (!why.isEmpty()) {
            throw new RefusedException(Problem.CONFLICT, "level " + raise.level() + " cannot be put in force." + why);
        }
    }

    public Upgrade upgrade() {
        int level = catalog.level(Level.CLUSTER);
        int target = IntStream.concat(
                        catalog.cells().stream().mapToInt(cell -> levelOf(cell.name())),
                        catalog.nodes().stream()
                                .map(this::of)
                                .filter(build -> build.fit() == Fit.FITS)
                                .mapToInt(build -> build.levels().highest()))
                .reduce(level, Math::max);
        List<String> aside = names(_ -> true, build -> build.fit().standsAside());
        List<String> unheard = names(_ -> true, build -> build.fit() == Fit.UNKNOWN);
        List<String> behind = names(_ -> true, build -> lacks(build, target));
        String wayBack = " Any host can go back to a build that has its cell's level.";
        if (!aside.isEmpty()) {
            return new Upgrade(
                    level,
                    target,
                    Step.REPLACE,
                    aside,
                    "Too old or too new, and doing no work: " + list(aside)
                            + ". Start each with a build that has the levels in force.");
        } else if (target == level) {
            return new Upgrade(
                    level,
                    target,
                    Step.NONE,
                    List.of(),
                    "Any build that has level " + level + " can be rolled in or out.");
        } else if (!unheard.isEmpty()) {
            return new Upgrade(
                    level,
                    target,
                    Step.START,
                    unheard,
                    "Start or remove " + list(unheard) + " before you go on." + wayBack);
        } else if (!behind.isEmpty()) {
            return new Upgrade(
                    level,
                    target,
                    Step.UPGRADE,
                    behind,
                    "Upgrade " + list(behind) + " to a build that has level " + target + "." + wayBack);
        }
        return new Upgrade(
                level,
                target,
                Step.RAISE,
                List.of(),
                "Every node has level " + target
                        + ", so run `stagecast cluster raise-level`. Until then, and not afterwards, a host can go back to a build that has its cell's level.");
    }

    private static boolean lacks(NodeBuild build, int level) {
        return build.levels().highest() < level;
    }

    private List<String> names(Predicate<Node> among, Predicate<NodeBuild> test) {
        return catalog.nodes().stream()
                .filter(among)
                .filter(node -> test.test(of(node)))
                .map(Node::name)
                .toList();
    }

    private static String sentence(String start, List<String> names) {
        return names.isEmpty() ? "" : " " + start + list(names) + ".";
    }

    /** A refusal goes into the log by way of one datagram. */
    private static String list(List<String> names) {
        StringBuilder text = new StringBuilder(names.getFirst());
        int named = 1;
        while (named < names.size() && text.length() + names.get(named).length() < MOST_CHARACTERS) {
            text.append(", ").append(names.get(named++));
        }
        return text + (named < names.size() ? " and " + (names.size() - named) + " more" : "");
    }
}
