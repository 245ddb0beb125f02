package com.stagecast.relay.media.voice.admission;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.media.voice.credential.Credentials;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.credential.Receipts;
import com.stagecast.relay.media.voice.load.Headroom;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.seat.Rules;
import com.stagecast.relay.media.voice.seat.Seat;
import com.stagecast.relay.media.voice.seat.Seats;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way in. A join has its token checked off the thread, waits for the room's feed, takes a seat, and is committed
 * by the directory; only then is it acknowledged. Every stage is bounded, and every way out of one frees the seat.
 */
public final class Admission {
    /** After an outage that all cells shared, those who were looking for a better one must find their own back first. */
    private static final long AFTER_OUTAGE_NS = 800 * Timing.MS;

    private final Env env;
    private final String cell;
    private final Catalog catalog;
    private final CatalogFeed feed;
    private final Roster roster;
    private final Rules rules;
    private final Seats seats;
    private final Pace pace;
    private final Gate gate;
    private final Repeats repeats = new Repeats();
    private List<Checked> checked = new ArrayList<>();
    private int unanswered;

    /** Whoever asks to be let in. While it waits, it gets either a seat or a refusal. */
    public interface Applicant {
        boolean isWaiting();

        /** Makes the seat, which hears the rest. */
        Seat seatFor(Pass pass);

        void refuse(Reason reason);

        /** It had stopped waiting when its token was judged. */
        default void onCheckedTooLate(boolean wasGenuine) {}

        /** Its token has been shown too often, which counts against its host as a bad one does. */
        default void refuseRepeat() {
            refuse(Reason.OVERLOADED);
        }
    }

    /** What suggests that a join replaces a seat. Where none is free, only the directory's word that it does lets it in. */
    private enum Proof {
        NONE,
        /** A receipt of this cell, or a guess that it had one. */
        RECEIPT,
        /** A receipt of a cell that its capped room has left. It needs a free seat of this server. */
        MOVE,
        /** A saved ticket, whose bearer may also take a free seat of a server that is short of time, as in a failover. */
        TICKET
    }

    /** A join whose token is good, and which waits for its room's feed or for the server to have time. */
    private record Checked(Seat seat, @Nullable Receipt receipt, Proof proof, long begunNs, long untilNs) {}

    public Admission(
            NodeContext context, Mesh mesh, Roster roster, Rules rules, Seats seats, Pace pace, Headroom headroom) {
        this.env = context.env();
        cell = context.self().cell();
        catalog = mesh.catalog();
        feed = mesh.feed();
        this.roster = roster;
        this.rules = rules;
        this.seats = seats;
        this.pace = pace;
        gate = new Gate(env, pace, headroom, this::vacancy);
    }

    /** How long a listener who was turned away for this reason should wait, or 0 if waiting will not help. */
    public static int retryMs(Reason reason) {
        return switch (reason) {
            case OVERLOADED -> 500;
            case UNAVAILABLE, NO_SUCH_ROOM -> 250;
            case DRAINING, WRONG_SERVER -> 50;
            default -> 0;
        };
    }

    /** That of the hub's thread. */
    public Gate gate() {
        return gate;
    }

    public Vacancy vacancy() {

        return new Vacancy(
                (roster.peers().hasTimeForMore() ? seats.free() : Math.min(0, seats.free())) + deserted()
                        > checked.size(),
                roster.peers().hasSeatElsewhere() || catalog.cells().size() > 1,
                roster.peers().hasIdlePeers(),
                !seats.isFullOfStandbys(),
                seats.table.count(Seat.State.JOINING) - checked.size(),
                Pace.isLate(roster.peers().longestJoinWaitNs()),
                roster.peers().handOverNs());
    }

    /** The join is dated {@code begunNs}, which is no later than its client could have given up on it. */
    public void join(JoinRequest request, long begunNs, Applicant applicant) {
        long key = Repeats.keyOf(request.token());
        if (repeats.isSpent(key, env.nowNs())) {
            env.post(() -> refuseRepeat(applicant));
            return;
        }

        seats.credentials.receipts.check(request.token(), request.receipt(), token -> {
            if (token.bearer().claims() != null && !repeats.trySpend(key, env.nowNs())) {
                refuseRepeat(applicant);
            } else if (applicant.isWaiting()) {
                Reason objection = switch (token.bearer().judge(catalog, Claims.Access.LISTENER)) {
                    case Bearer.Refused(Reason reason) -> reason;
                    case Bearer.Admitted admitted -> reserve(admitted, token, request.isGuess(), begunNs, applicant);
                };
                if (objection != null) {
                    refuse(applicant, objection);
                }
            } else {
                applicant.onCheckedTooLate(token.bearer().claims() != null);
            }
        });
    }

    /**
     * Joins an app that has started afresh with a saved ticket, as a new device. The ticket stands in for its token. If the cell
     * still holds its earlier seat it needs no free one, like a listener who fails over, since it adds nobody to the cell.
     */
    public void restore(Credentials.Shown shown, long begunNs, Applicant applicant) {
        Pass saved = shown.pass();
        if (!repeats.trySpend(saved.token(), env.nowNs())) {
            refuseRepeat(applicant);
            return;
        }
        feed.whenCurrent(isCurrent -> {
            Reason objection = isCurrent ? rules.objection(saved) : Reason.UNAVAILABLE;
            objection = objection != null ? objection : seats.credentials.objection(shown);
            if (objection != null || seats.isFullOfRestores()) {
                refuse(applicant, objection != null ? objection : Reason.OVERLOADED);
            } else if (applicant.isWaiting()) {
                begin(applicant.seatFor(saved), null, Proof.TICKET, begunNs);
            }
        });
    }

    /** Opens a standby for a pass that a server of this cell issued, and calls back unless that is refused. */
    public void standBy(Credentials.Shown shown, Applicant applicant, Runnable onOpened) {
        Pass pass = shown.pass();
        Consumer<Boolean> open = hasSeat -> {
            Reason objection = rules.objectionToStandby(pass, env.wallMs());
            objection = objection != null || hasSeat ? objection : seats.credentials.objection(shown);
            if (standBy(shown, objection != null || hasSeat ? objection : Reason.TOKEN_EXPIRED, applicant) != null) {
                onOpened.run();
            }
        };
        if (seats.mayHaveLostSeat(shown)) {
            roster.checkTicket(pass.assignment().seat(), open);
        } else {
            open.accept(true);
        }
    }

    /** The same for a listener to whom this server is sending already, and who is to be seated at once. Null if it was refused. */
    public @Nullable Seat resume(Pass pass, Applicant applicant) {
        return standBy(
                new Credentials.Shown(pass, env.nowNs()), rules.objectionToResuming(pass, env.wallMs()), applicant);
    }

    private @Nullable Seat standBy(Credentials.Shown shown, @Nullable Reason ofRules, Applicant applicant) {
        if (!applicant.isWaiting()) {
            return null;
        }
        Pass pass = shown.pass();
        Reason objection = seats.isFullOfStandbys() ? Reason.OVERLOADED : ofRules;
        objection = objection != null ? objection : seats.credentials.objection(shown);
        if (objection != null) {
            refuse(applicant, objection);
            return null;
        }
        Seat seat = applicant.seatFor(pass);
        seat.renewedNs = shown.renewedNs();
        return seats.standBy(seat) ? seat : null;
    }

    public void refuse(Applicant applicant, Reason reason) {
        seats.count("refused_total:", reason);
        applicant.refuse(reason);
    }

    private void refuseRepeat(Applicant applicant) {
        if (applicant.isWaiting()) {
            env.counters().dropped("token_repeated").increment();
            applicant.refuseRepeat();
        } else {
            applicant.onCheckedTooLate(false);
        }
    }

    /**
     * Moves on the joins that wait for a feed, or for the server to have time.
     *
     * @param newUnanswered how many of the seated are silent, or are being asked whether they are still there
     */
    public void step(int newUnanswered, long nowNs) {
        unanswered = newUnanswered;
        repeats.step(nowNs);
        if (!checked.isEmpty()) {
            List<Checked> waiting = checked;
            checked = new ArrayList<>();
            waiting.forEach(join -> commit(join, nowNs));
        }
        roster.peers().setDeserted(Math.max(0, deserted() - checked.size()));
        gate.step(nowNs);
    }

    /**
     * How many of the seated may have left, and be among those who now ask to join. Their seats are not free, since a crowd that has
     * left cannot be told from one whose network is down. But so many joins may ask the directory whether they replace a seat.
     */
    private int deserted() {
        return pace.wasRushed() ? Math.max(unanswered, seats.table.overdue()) : 0;
    }

    private @Nullable Reason reserve(
            Bearer.Admitted admitted, Receipts.Checked token, boolean isGuess, long begunNs, Applicant applicant) {
        Claims claims = admitted.claims();
        Receipt shown = token.receipt();
        Receipt receipt = shown != null && shown.room() == admitted.room() ? shown : null;
        long datedMs = rules.dateOf(admitted);
        Pass pass = new Pass(admitted.room(), claims.participant(), 0, datedMs, token.token());
        boolean mayReplace = (isGuess || (receipt != null && receipt.cell().equals(cell))) && !seats.isFullOfRestores();
        Proof proof = receipt != null && token.mayTakeReserved() ? Proof.MOVE : mayReplace ? Proof.RECEIPT : Proof.NONE;
        Reason objection = rules.objection(pass);
        if (objection != null || (!mayReplace && seats.free() + deserted() <= checked.size())) {
            return objection != null ? objection : Reason.OVERLOADED;
        }
        begin(applicant.seatFor(pass), receipt, proof, begunNs);
        return null;
    }

    private void begin(Seat seat, @Nullable Receipt receipt, Proof proof, long begunNs) {
        seats.reserve(seat);
        commit(new Checked(seat, receipt, proof, begunNs, env.nowNs() + Budgets.FEED_WAIT_NS), env.nowNs());
    }

    private void commit(Checked join, long nowNs) {
        Seat seat = join.seat();
        if (seat.state() != Seat.State.JOINING) {
            return;
        }
        boolean settled = join.receipt() == null || nowNs - seat.audience.outageNs >= AFTER_OUTAGE_NS;
        if (catalog.room(seat.audience.room) == null) {
            seats.close(seat, Reason.UNAVAILABLE); // Another room may have the name by now.
        } else if (settled && seats.audiences.isFitToJoin(seat.audience.room)) {
            sit(join, nowNs);
        } else if (nowNs >= join.untilNs() || roster.peers().isPassedOver(seat.audience.room)) {
            seats.close(seat, Reason.UNAVAILABLE);
        } else {
            checked.add(join);
        }
    }

    private void sit(Checked join, long nowNs) {
        Seat seat = join.seat();
        boolean hasTime = join.proof() == Proof.TICKET || roster.peers().hasTimeForMore();
        if (seat.pass().isCanary() || (hasTime && seats.free() > 0)) {
            seat.claim = claim(seat, join.receipt(), join.begunNs());
            if (join.proof() == Proof.MOVE) {
                seat.claim.allowReservedSeat();
            }
        } else if (join.proof() == Proof.RECEIPT
                || join.proof() == Proof.TICKET
                || (hasTime && seats.free() + deserted() > 0)) {
            seat.claim = claim(seat, join.receipt(), join.begunNs());
            seat.claim.requireEarlierSeat();
        } else if (nowNs < join.untilNs() && seats.free() + deserted() > checked.size()) {
            checked.add(join);
        } else {
            seats.close(seat, Reason.OVERLOADED);
        }
    }

    private Claim claim(Seat seat, @Nullable Receipt receipt, long begunNs) {
        long generation = receipt == null ? 0 : seats.credentials.generationAfter(receipt, seat.pass());
        return receipt == null || generation == 0
                ? roster.join(
                        seat.audience.room,
                        seat.participant,
                        receipt,
                        seat.pass().generation(),
                        begunNs,
                        seat)
                : roster.rejoin(seat.participant, receipt, generation, begunNs, seat);
    }
}
