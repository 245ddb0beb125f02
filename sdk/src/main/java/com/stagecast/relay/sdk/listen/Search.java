package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.time.Jitter;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.locate.Locator;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds a server that will have a listener: by its ticket within its cell, and otherwise by its token and receipt. It
 * dials one server at a time, and scatters its retries so that a crowd that was refused together comes back apart.
 */
final class Search implements Locator.Events {
    private static final long OFFER_WAIT_NS = 350 * Timing.MS;

    /** Outlasts four hellos. If our address has changed since the offer, the server drops them all without a word. */
    private static final long FIRST_ANSWER_WAIT_NS = 640 * Timing.MS;

    /** A server that is working on a join says so whenever the hello is repeated. */
    private static final long ANSWER_WAIT_NS = 1200 * Timing.MS;

    private static final long FIRST_PAUSE_NS = 100 * Timing.MS;

    /** A room that has just been made may be news to a door. */
    private static final long UNKNOWN_ROOM_PATIENCE_NS = 3 * Timing.SECOND;

    final Credentials credentials;

    private final Env env;
    private final Jam jam;
    private final Relay relay;
    private final String token;
    private final Locator locator;
    private final BiConsumer<Cause, Boolean> onSetback;
    private String cell = "";
    private String preferredCell;
    private Goal goal = Goal.NONE;
    private @Nullable Address skipped;
    private List<Address> candidates = List.of();
    private List<Address> failing = List.of();
    private String candidateCell = "";
    private @Nullable Line line;
    private long askAtNs = Long.MAX_VALUE;
    private long askedNs;
    private long begunNs;
    private long offerWaitNs;
    private long unknownRoomSinceNs;
    private int failures;
    private int busyAnswersShown;
    private boolean tokenDoubted;
    private boolean ticketDoubted;
    private boolean showsTicket; // to the server that is being dialled
    private boolean toldOfEnd;

    enum Goal {
        NONE,
        /** In the listener's cell if it has one and that will do. */
        ANY_SERVER,
        ANOTHER_CELL
    }

    /** The callback takes each setback's cause, and whether it is final. */
    Search(Env env, Jam jam, Relay relay, String token, ListenerOptions options, BiConsumer<Cause, Boolean> onSetback) {
        this.env = env;
        this.jam = jam;
        this.relay = relay;
        this.token = token;
        this.onSetback = onSetback;
        credentials = new Credentials(env, options.receipt());
        preferredCell = options.preferredCell();
        locator = new Locator(env, relay, TokenRoom.of(token), this);
        JoinRequest.checkFits(token, options.receipt());
    }

    /** The server that is being dialled. */
    @Nullable
    Line line() {
        return line;
    }

    void prefer(String newCell) {
        preferredCell = newCell;
    }

    /** A server has said that the room has ended, which explains why the doors do not know it. */
    void onToldOfEnd() {
        toldOfEnd = true;
    }

    /** Dials a standby for the named server, with the ticket. Null without one. */
    @Nullable
    Line dial(Reply.Neighbour standby, String server, long rttNs) {
        if (!hasTicket()) {
            return null;
        }
        Line dialled = new Line(env, jam, relay.trust(), standby.address(), standby.name(), greet(true, server))
                .expecting(rttNs)
                .standingByFor(server);
        if (standby.voucher().length > 0) {
            dialled.skipProbe(standby.voucher(), cell, rttNs);
        }
        return dialled;
    }

    /** Has these servers tried last: a door may not know yet that they have failed, or cannot know. */
    void distrust(List<Address> servers) {
        failing = servers;
    }

    /** Sets what to look for, and a server that will not do. Once a hello has gone, only a move to another cell is called off. */
    void pursue(Goal newGoal, @Nullable Address notThis, long nowNs) {
        skipped = notThis;
        boolean seeThrough =
                line != null && line.hasSaidHello() && (newGoal != Goal.NONE || candidateCell.equals(cell));
        if (newGoal == goal || seeThrough) {
            return;
        }
        if (newGoal == Goal.NONE) {
            failures = 0;
        }
        askAtNs = newGoal == Goal.NONE ? Long.MAX_VALUE : failures == 0 ? nowNs : nowNs + pauseNs(0);
        goal = newGoal;
        hangUp();
        locator.stop();
    }

    void stop() {
        hangUp();
        pursue(Goal.NONE, null, 0);
    }

    void onRoute(Address from, int type, long nonce, Reader in) {
        locator.onDatagram(from, type, nonce, in);
    }

    /** The dialled server has welcomed us, and its line is now the caller's. */
    void onWelcome(Line welcomed, Reply.@Nullable Joined joined) {
        line = null;
        goal = Goal.NONE;
        ticketDoubted = false;
        failures++; // until the listener hears, which ends the search for good
        if (joined != null) {
            credentials.onJoined(joined);
            cell = welcomed.cell();
            preferredCell = "";
            tokenDoubted = false;
        }
    }

    /** The listener hears, so the next search starts without delay. */
    void onSound() {
        failures = goal == Goal.NONE ? 0 : failures;
    }

    void onRefused(Reason reason, long retryNs, long nowNs) {
        line = null;
        if (showsTicket && (reason == Reason.REPLACED || reason == Reason.TOKEN_EXPIRED)) {
            credentials.dropTicket();
            retry(Cause.of(reason), 0, reason == Reason.REPLACED);
            return;
        }
        switch (reason) {
            case ROOM_ENDED, REMOVED, WRONG_ROLE -> onSetback.accept(Cause.of(reason), true);
            case REPLACED -> retry(Cause.REPLACED, 0, false);
            case BAD_TOKEN, TOKEN_EXPIRED -> {
                // One server's keys or clock may be wrong, so another is asked before the application is given up on.
                locator.avoid(candidateCell);
                boolean confirmed = tokenDoubted;
                tokenDoubted = true;
                retry(Cause.of(reason), 0, confirmed);
            }
            case NO_SUCH_ROOM -> retry(unknownRoomCause(), retryNs, isUnknownForGood(nowNs));
            case UNAVAILABLE, WRONG_SERVER, WRONG_VERSION -> {
                locator.avoid(candidateCell);
                retry(Cause.of(reason), retryNs, false);
            }
            case OVERLOADED, DRAINING -> {
                onSetback.accept(Cause.of(reason), false);
                dialNext(retryNs);
            }
        }
    }

    long onTick(long nowNs) {
        if (nowNs >= askAtNs) {
            ask(nowNs);
        }
        if (line != null && line.busyAnswers() > Math.max(1, busyAnswersShown)) {
            busyAnswersShown = line.busyAnswers();
            onSetback.accept(Cause.OVERLOADED, false);
        }
        if (line != null && line.isSentAway()) {
            hangUp();
            if (candidates.isEmpty()) {
                onSetback.accept(Cause.OVERLOADED, false);
            }
            dialNext(0);
        } else if (line != null && line.hasWaitedInVain(nowNs)) {
            hangUp();
            candidates = List.of(); // by now the door knows better
            dialNext(0);
        } else if (line != null && nowNs >= giveUpNs(line)) {
            // A server cannot answer a ticket that it cannot open, as after a change of the cluster's key.
            ticketDoubted |= showsTicket && line.hasSaidHello() && !line.isHelloAnswered();
            hangUp();
            onSetback.accept(Cause.UNREACHABLE, false);
            dialNext(0);
        }
        locator.slowDown(jam.waitNs(nowNs));
        long dueNs = Math.min(askAtNs, locator.onTick());
        if (line == null) {
            return dueNs;
        }
        return Math.min(dueNs, Math.min(line.onTick(), giveUpNs(line)));
    }

    @Override
    public void onServers(String serversCell, List<Address> servers) {
        unknownRoomSinceNs = 0;
        candidateCell = serversCell;
        long nowNs = env.nowNs();
        // A door that is no quicker than our own server is behind the same queue, and so are its servers.
        boolean sameJam = skipped != null && jam.isOn(nowNs) && locator.answerNs() >= Jam.SLOW_NS;
        boolean useless = sameJam || (goal == Goal.ANOTHER_CELL && serversCell.equals(cell));
        jam.onAnswer(locator.answerNs(), nowNs);
        candidates = useless
                ? List.of()
                : servers.stream()
                        .filter(server -> !server.equals(skipped))
                        .sorted(Comparator.comparing(failing::contains))
                        .collect(Collectors.toList());
        offerWaitNs = OFFER_WAIT_NS + Math.min(OFFER_WAIT_NS, nowNs - askedNs);
        dialNext(0);
    }

    @Override
    public void onDelayed(@Nullable Reason reason) {
        if (reason == Reason.NO_SUCH_ROOM) {
            onSetback.accept(unknownRoomCause(), isUnknownForGood(env.nowNs()));
        } else {
            // A door proves nothing, so its word does not end a listener who has been in.
            boolean isFinal = reason == Reason.WRONG_VERSION && cell.isEmpty();
            onSetback.accept(reason == null ? Cause.UNREACHABLE : Cause.of(reason), isFinal);
        }
        if (reason != null && hasTicket() && goal == Goal.ANY_SERVER && !isTicketsTurn()) {
            locator.stop(); // no cell takes joins, but ours may take the ticket
            dialNext(0);
        }
    }

    private void ask(long nowNs) {
        askAtNs = Long.MAX_VALUE;
        askedNs = nowNs;
        begunNs = failures == 0 ? nowNs : begunNs;
        candidates = List.of();
        if (isTicketsTurn()) {
            locator.avoid("");
            locator.findServersForTicket(cell);
            return;
        }
        if (!cell.isEmpty() && (goal == Goal.ANOTHER_CELL || hasTicket())) {
            locator.avoid(cell);
        }
        locator.findServers(preferredCell);
    }

    /** The listener's own cell and the others take turns. */
    private boolean isTicketsTurn() {
        return hasTicket() && goal == Goal.ANY_SERVER && failures % 2 == 0;
    }

    private boolean hasTicket() {
        return credentials.ticket() != null;
    }

    private void dialNext(long retryNs) {
        if (goal == Goal.NONE) {
            return;
        }
        if (candidates.isEmpty()) {
            askAtNs = env.nowNs() + pauseNs(retryNs);
            failures++;
            return;
        }
        // A ticket that is in doubt keeps its turns, since it alone works while the cell's directory is down.
        showsTicket = hasTicket() && candidateCell.equals(cell) && (!ticketDoubted || isTicketsTurn());
        line = new Line(env, jam, relay.trust(), candidates.get(0), "", greet(showsTicket, ""))
                .expecting(locator.answerNs());
        busyAnswersShown = 0;
        candidates = candidates.subList(1, candidates.size());
    }

    private void retry(Cause cause, long retryNs, boolean isFinal) {
        onSetback.accept(cause, isFinal);
        candidates = List.of();
        dialNext(retryNs);
    }

    private Dialer.Greeting greet(boolean withTicket, String server) {
        Ticket ticket = credentials.ticket();
        return withTicket && ticket != null
                ? Dialer.Greeting.withTicket(ticket, new Writer().text(server).toBytes())
                : Dialer.Greeting.withToken(new JoinRequest(token, credentials.receiptToShow()).toBytes());
    }

    private long giveUpNs(Line dialled) {
        long helloWaitNs = dialled.isHelloAnswered() ? ANSWER_WAIT_NS : FIRST_ANSWER_WAIT_NS + dialled.rttNs();
        long waitNs = dialled.hasSaidHello() ? helloWaitNs : offerWaitNs;
        // After failures the network is more likely lossy than the server dead, and an abandoned join costs a seat.
        waitNs = Math.max(waitNs * (1 + Math.min(failures, 2)), 2 * jam.waitNs(env.nowNs()));
        long patientNs = Math.max(dialled.heardNs(), dialled.busyUntilNs()) + waitNs;
        return Math.min(patientNs, Math.max(dialled.dialedNs, dialled.busyUntilNs()) + Acceptor.COOKIE_PERIOD_NS);
    }

    private long pauseNs(long atLeastNs) {
        long jamNs = skipped == null ? 0 : 3 * jam.waitNs(env.nowNs());
        long scatterNs = Locator.longestPauseNs(FIRST_PAUSE_NS, failures == 0 ? 0 : env.nowNs() - begunNs);
        return Math.max(atLeastNs, jamNs) + Jitter.below(env, Math.max(scatterNs, jamNs));
    }

    private void hangUp() {
        if (line != null) {
            line.send(new Request.Leave());
            line = null;
        }
    }

    private Cause unknownRoomCause() {
        return toldOfEnd ? Cause.ROOM_ENDED : Cause.NO_SUCH_ROOM;
    }

    private boolean isUnknownForGood(long nowNs) {
        unknownRoomSinceNs = unknownRoomSinceNs == 0 ? nowNs : unknownRoomSinceNs;
        return nowNs - unknownRoomSinceNs >= UNKNOWN_ROOM_PATIENCE_NS;
    }
}
