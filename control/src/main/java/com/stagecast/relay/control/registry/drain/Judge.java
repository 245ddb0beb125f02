package com.stagecast.relay.control.registry.drain;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.fencing.Franchise;
import com.stagecast.relay.control.registry.placement.Warden;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.control.registry.watch.Headcount;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.control.registry.watch.ServerReports;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.control.uplink.CellRecords.Server;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Asks the cells what it takes to judge a drain, a removal or an assignment. A cell that is silent may have anybody. */
public final class Judge {
    private final Env env;
    private final ClusterClock clock;
    private final RegistryState state;
    private final Catalog catalog;
    private final CellSurvey survey;
    private final Voters voters;
    private final Rolls rolls;
    private final Franchise franchise;
    private final RemovalRules removals;

    /** What is asked about one write. It is held again whenever another write gets in first. */
    public interface Inquiry {
        /** Calls back, unless it throws as {@link CellSurvey#ask} does. */
        void hold(Consumer<Verdict> done);
    }

    /** Judges a write by what the cells said, and by the catalog as it is now. */
    public interface Verdict {
        /** Returns the version to show the {@link Turnstile}, or throws {@link RefusedException}. */
        long reach();
    }

    public Judge(
            Env env,
            Mesh mesh,
            RegistryState state,
            CellSurvey survey,
            Voters voters,
            Rolls rolls,
            Franchise franchise,
            Warden warden) {
        this.env = env;
        this.clock = mesh.clock();
        this.state = state;
        this.catalog = state.catalog();
        this.survey = survey;
        this.voters = voters;
        this.rolls = rolls;
        this.franchise = franchise;
        removals = new RemovalRules(mesh, voters, rolls, warden);
    }

    public static boolean judges(Write<?> write) {
        return Turnstile.guards(write) && !(write instanceof Write.Drain drain && drain.force());
    }

    public Inquiry inquiryInto(Write<?> write) {
        return write instanceof Write.AssignCells assignment ? done -> assign(assignment, done) : new Withdrawal(write);
    }

    private void assign(Write.AssignCells write, Consumer<Verdict> done) {
        Room room = catalog.room(write.room());
        if (room == null || !DrainRules.shutsOut(catalog, write)) {
            done.accept(catalog::version);
            return;
        }
        Headcount.take(
                env,
                catalog,
                survey,
                count -> done.accept(() -> {
                    if (mayHaveListeners(room, count)) {
                        throw new RefusedException(
                                Problem.CONFLICT,
                                (count.listeners(room) > 0
                                                ? "the room has listeners"
                                                : "a cell of the room does not answer")
                                        + ", and every cell that it would have is drained. Undrain one first");
                    }
                    return Turnstile.UNJUDGED; // no further drain makes it worse
                }));
    }

    private boolean mayHaveListeners(Room room, Headcount count) {
        return count.listeners(room) > 0
                || count.silentCells().stream().anyMatch(cell -> room.allows(cell) && !isClosedTo(room, cell));
    }

    /** A cell that drains admits nobody to a newer room. Past the deadline it has cut everybody off, or has no audio. */
    private boolean isClosedTo(Room room, String name) {
        Cell cell = catalog.cell(name);
        return cell == null
                || (cell.drainByMs() != 0 && (room.id() > state.lastWithdrawal() || clock.nowMs() >= cell.drainByMs()));
    }

    /** The cells are asked once, or of many drains that are sent together the last would never have its turn. */
    private final class Withdrawal implements Inquiry {
        private final Write<?> write;
        private Map<String, List<String>> groups = Map.of();
        private @Nullable List<String> partners;
        private @Nullable Verdict verdict;

        Withdrawal(Write<?> write) {
            this.write = write;
        }

        /** A room that is assigned while the cells are asked, or later, counts as having listeners. */
        @Override
        public void hold(Consumer<Verdict> done) {
            long askedAt = catalog.version();
            Predicate<Room> isMoving = room -> state.isAssignedSince(room, askedAt);
            if (verdict != null) {
                done.accept(verdict);
            } else if (!DrainRules.needsHeadcount(catalog, write)) {
                survey.ask(_ -> new Question.Servers(), onServers(isMoving, null, done));
            } else {
                Headcount.take(
                        env,
                        catalog,
                        survey,
                        count -> survey.askFurther(
                                _ -> new Question.Servers(),
                                onServers(isMoving.or(room -> mayHaveListeners(room, count)), count, done)));
            }
        }

        private Consumer<CellSurvey.Replies<List<Server>>> onServers(
                Predicate<Room> isLive, @Nullable Headcount count, Consumer<Verdict> done) {
            return replies -> askForPartners(
                    replies,
                    () -> askForGroup(() -> {
                        verdict = () -> {
                            ServerReports reports = new ServerReports(catalog, voters, rolls, replies);
                            franchise.check(write);
                            removals.check(write, reports, groups);
                            new DrainRules(catalog, reports, isLive).check(write, count, partners);
                            return catalog.version();
                        };
                        done.accept(verdict);
                    }));
        }

        private void askForPartners(CellSurvey.Replies<List<Server>> servers, Runnable then) {
            Node node = DrainRules.loneTarget(catalog, write);
            if (node == null || !servers.byCell().containsKey(node.cell())) {
                then.run();
                return;
            }
            survey.askFurther(
                    Map.<String, Question<List<String>>>of(node.cell(), new Question.Partners(node.name())),
                    replies -> {
                        partners = replies.byCell().get(node.cell());
                        then.run();
                    });
        }

        private void askForGroup(Runnable then) {
            Node node = write instanceof Write.RemoveNode(String name) ? catalog.node(name) : null;
            if (node == null || !node.has(Role.DIRECTORY)) {
                then.run();
                return;
            }
            survey.askFurther(Map.<String, Question<List<String>>>of(node.cell(), new Question.Members()), replies -> {
                groups = replies.byCell();
                then.run();
            });
        }
    }
}
