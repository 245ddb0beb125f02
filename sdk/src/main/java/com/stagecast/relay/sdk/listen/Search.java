package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.listen.TicketRequest;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.time.Jitter;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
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
 * gets a list of servers from a door or a {@link Resumption}, and has a {@link Race} dial them. Its retries are scattered,
 * and slow down as it goes on, so that a crowd that was refused together comes back apart.
 */
final class Search implements Locator.Events, Race.Owner {
    private static final long LEAST_RESUMED_ANSWER_NS = 100 * Timing.MS;
    private static final long FIRST_PAUSE_NS = 100 * Timing.MS;

    private static final long NEXT_DOOR_BY_NS = 300 * Timing.MS;

    /** No rush lasts longer, so after this a listener who is sent on and on slows down like any other. */
    private static final long EXCUSED_FOR_NS = 6 * Timing.SECOND;

    /** A room that has just been made may be news to a door. */
    private static final long UNKNOWN_ROOM_PATIENCE_NS = 3 * Timing.SECOND;

    final Credentials credentials;

    private final Env env;
    private final Jam jam;
    private final Takes takes;
    private final int interests;
    private final Relay relay;
    private final Locator locator;
    private final Race race = new Race(this);
    private final BiConsumer<Cause, Boolean> onSetback;
    private String cell = "";
    private String preferredCell;
    private Goal goal = Goal.NONE;
    private boolean skippedAnswers;
    private @Nullable Address skipped;
    private List<Address> known = List.of(); // to be tried before any door is asked
    private List<Address> failing = List.of();
    private String candidateCell = "";
    private Locator.@Nullable Offer offer;
    private long answerNs;
    private long askAtNs = Long.MAX_VALUE;
    private long askedNs;
    private long firstAskedNs;
    private long begunNs; // of the time by which pauses grow

    private long offerWaitNs;
    private long unknownRoomSinceNs;
    private int failures;
    private int excused; // how many of those only sent it on
    private boolean lostPlace; // in a queue, so it goes to the front of the next

    private boolean askedEarly;
    private boolean foundFull;
    private boolean offerTaken; // it serves only the first server that is dialled after it
    private boolean tokenDoubted;
    private boolean ticketDoubted;
    private boolean toldOfEnd;
    private boolean wasRefusedASeat;
    private boolean seatIsGone; // its receipt's cell has refused it, so that holds no seat for it

    enum Goal {
        NONE,
        /** In the listener's cell if it has one and that will do. */
        ANY_SERVER,
        ANOTHER_CELL
    }

    /** The callback takes each setback's cause, and whether it is final. */
    Search(
            Env env,
            Jam jam,
            Relay relay,
            String token,
            ListenerOptions options,
            Takes takes,
            int interests,
            BiConsumer<Cause, Boolean> onSetback) {
        this.env = env;
        this.jam = jam;
        this.takes = takes;
        this.interests = interests;
        this.relay = relay;
        this.onSetback = onSetback;
        credentials = new Credentials(env, token, options.receipt());
        preferredCell = options.preferredCell();
        locator = new Locator(env, relay, TokenRoom.of(token), this);
        JoinRequest.checkFits(token, options.receipt());
    }

    /** Starts from where an earlier listener of this room sat, unless another cell is preferred. */
    void resume(Resumption saved) {
        String savedCell = saved.receipt().cell();
        boolean stays = preferredCell.isEmpty() || preferredCell.equals(savedCell);
        credentials.restore(saved.token(), saved.receipt().toBytes(), stays ? saved.ticket() : null);
        locator.recall(saved.doors(), null);
        if (stays) {
            cell = savedCell;
            preferredCell = savedCell;
            known = saved.servers();
            answerNs = saved.rttNs();
        }
    }

    /** Starts at the server that an earlier listener had in another room, which is a door too, and known to be near. */
    void startBeside(Resumption saved) {
        locator.recall(
                saved.doors(),
                saved.servers().isEmpty() ? null : saved.servers().get(0));
    }

    List<Address> learnedDoors() {
        return locator.learnedDoors();
    }

    /** How long an answer took before the last handshake began. */
    long answerNs() {
        return answerNs;
    }

    boolean isDialling() {
        return !race.isOver();
    }

    /** The server that has been sent a hello. */
    @Nullable
    Line line() {
        return race.greeted();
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
        Line dialled = new Line(env, jam, relay.trust(), standby.address(), standby.name(), greet(true, server), null)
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
    void pursue(Goal newGoal, @Nullable Address notThis, boolean itAnswers, long nowNs) {
        boolean hasLostServer = skippedAnswers && !itAnswers;
        skippedAnswers = itAnswers;
        skipped = notThis;
        if (hasLostServer && askAtNs != Long.MAX_VALUE) {
            // A jam's long pause is for a listener whose server still answers.
            askAtNs = Math.min(askAtNs, nowNs + pauseNs(0));
        }
        Line line = race.greeted();
        boolean seeThrough =
                line != null && (newGoal != Goal.NONE || line.cell().equals(cell));
        if (newGoal == goal || seeThrough) {
            return;
        }
        if (newGoal == Goal.NONE) {
            failures = 0;
        }
        askAtNs = newGoal == Goal.NONE ? Long.MAX_VALUE : failures == 0 ? nowNs : nowNs + pauseNs(0);
        goal = newGoal;
        askedEarly = false;
        race.stop();
        locator.stop();
    }

    void stop() {
        race.stop();
        pursue(Goal.NONE, null, false, 0);
    }

    /** Takes a door's or a server's answer that is not sealed, with its type and number read. */
    void onAnswer(Address from, int type, long id, Reader in) {
        Line line = type == Datagram.ROUTE ? null : race.find(id);
        line = line == null && type == Datagram.OFFER ? race.takeBack(id) : line;
        if (type == Datagram.ROUTE) {
            jam.onDoor();
        }
        if (line == null) {
            locator.onDatagram(from, type, id, in);
        } else if (offer == null || id != offer.probed().session() || from.equals(line.address)) {
            onHandshake(line, type, in); // other doors that were asked may make offers under the same number
        }
    }

    private void onHandshake(Line line, int type, Reader in) {
        if (!credentials.hasJoined()) {
            jam.onOffer(env.nowNs() - line.dialedNs);
        }
        race.onHandshake(line, type, in, env.nowNs());
        excuseWait(line);
        if (line.hasSaidHello()) {
            askAtNs = Long.MAX_VALUE;
            locator.stop();
        }
    }

    /** The dialled server has welcomed us, and its line is now the caller's. */
    void onWelcome(Line welcomed, Reply.@Nullable Joined joined) {
        locator.recall(locator.learnedDoors(), null);
        race.remove(welcomed);
        race.stop();
        goal = Goal.NONE;
        ticketDoubted = false;
        seatIsGone = false;
        excused = 0;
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

    /** To be queued or sent on is no sign of a hopeless search. So the pauses start afresh, at a door that is known to be alive. */
    private void excuseWait(Line line) {
        foundFull |= line.isSentAway();
        lostPlace = line.isSentAway() ? lostPlace || line.wasKeptWaiting() : lostPlace && line.busyAnswers() == 0;
        if (env.nowNs() - firstAskedNs >= EXCUSED_FOR_NS) {
            if (line.wasKeptWaiting() || line.isSentAway()) {
                onOverloaded(); // or one who is sent from queue to queue would never be told
            }
            return;
        }
        if (line.wasKeptWaiting() || line.isSentAway()) {
            excused = failures + 1;
            askedEarly = false;
            begunNs = env.nowNs();
            locator.recall(locator.learnedDoors(), line.isQueued() ? null : locator.lastDoor());
        } else if (line.busyAnswers() > 0) {
            begunNs = line.busyUntilNs(); // The rest that it was given is its pause.
        }
    }

    void onRefused(Line line, Reason reason, long retryNs, long nowNs) {
        race.remove(line);
        if (mayNotHoldForOwnToken(line, reason) && credentials.dropRestored()) {
            tokenDoubted = false;
            startOver();
            return;
        }
        if (isRestoredTicket(line) && isAboutTheListener(reason)) {
            credentials.dropTicket();
            startOver();
            return;
        }
        if (line.showsTicket && (reason == Reason.REPLACED || reason == Reason.TOKEN_EXPIRED)) {
            credentials.dropTicket();
            retry(Cause.of(reason), 0, reason == Reason.REPLACED);
            return;
        }
        switch (reason) {
            case ROOM_ENDED, REMOVED, WRONG_ROLE -> onSetback.accept(Cause.of(reason), true);
            case REPLACED -> retry(Cause.REPLACED, 0, false);
            case BAD_TOKEN, TOKEN_EXPIRED -> {
                // One server's keys or clock may be wrong, so another is asked before the application is given up on.
                locator.avoid(line.cell());
                boolean confirmed = tokenDoubted;
                tokenDoubted = true;
                retry(Cause.of(reason), 0, confirmed);
            }
            case NO_SUCH_ROOM -> retry(unknownRoomCause(), retryNs, isUnknownForGood(nowNs));
            case UNAVAILABLE, WRONG_SERVER, WRONG_VERSION -> {
                locator.avoid(line.cell());
                boolean hasWaited = line.wasKeptWaiting() && nowNs - firstAskedNs < EXCUSED_FOR_NS;
                if (hasWaited) { // The queue has scattered the crowd, so the delay is for that server alone.
                    begunNs = nowNs;
                    race.bar(line.address, nowNs + retryNs);
                }
                retry(Cause.of(reason), hasWaited ? 0 : retryNs, false);
            }
            case OVERLOADED, DRAINING -> {
                excuseWait(line);
                race.bar(line.address, nowNs + retryNs);
                if (reason == Reason.OVERLOADED) {
                    seatIsGone |= line.cell().equals(cellOfSeat());
                    if (locator.guesses.onRefusedBy(line.cell())) {
                        foundFull = true; // The doors have said so already.
                        race.stop();
                        pauseIfOver(locator.guesses.hasMore() ? 0 : retryNs);
                    } else {
                        wasRefusedASeat = true;
                        onOverloaded();
                    }
                } else {
                    onSetback.accept(Cause.of(reason), false);
                }
                pauseIfOver(0);
            }
        }
    }

    long onTick(long nowNs) {
        if (nowNs >= askAtNs) {
            ask(nowNs);
        }
        // A newcomer knows of a jam only from one slow door, and asks the next.
        locator.slowDown(Math.min(jam.waitNs(nowNs), credentials.hasJoined() ? Long.MAX_VALUE : NEXT_DOOR_BY_NS));
        locator.guesses.setOn(!credentials.hasReceipt() && nowNs - firstAskedNs < Request.LEASE_MS * Timing.MS);
        long dueNs = locator.onTick();
        if (!race.isOver()) {
            dueNs = Math.min(dueNs, race.onTick(nowNs));
            pauseIfOver(0);
        }
        if (race.isStalled(nowNs) && setbacks() == 0 && !askedEarly) {
            askedEarly = true; // only once, since silence may mean overload too
            if (mayAskSameDoor(nowNs)) {
                locator.recall(locator.learnedDoors(), locator.lastDoor());
            }
            askAtNs = nowNs;
        }
        return Math.min(dueNs, askAtNs);
    }

    @Override
    public void onServers(String serversCell, List<Address> servers) {
        unknownRoomSinceNs = 0;
        long nowNs = env.nowNs();
        answerNs = locator.answerNs();
        // A door that is no quicker than our own server is behind the same queue, and so are its servers.
        boolean sameJam = skipped != null && jam.isOn(nowNs) && answerNs >= Jam.SLOW_NS;
        boolean useless = sameJam || (goal == Goal.ANOTHER_CELL && serversCell.equals(cell));
        jam.onAnswer(answerNs, nowNs);
        askedEarly &= !mayAskSameDoor(nowNs);
        offer = locator.offer();
        offerTaken = false;
        enter(serversCell, useless ? List.of() : servers, nowNs);
        Line offered = offer == null ? null : race.find(offer.probed().session());
        Reader datagram = offer == null ? null : offer.datagram();
        if (offered != null && datagram != null) {
            onHandshake(offered, Datagram.OFFER, datagram);
        }
    }

    /**
     * A door that answers promptly is not overloaded, and soon learns which of the servers that it named are dead. That matters to a
     * restored ticket, which would lose its turn to the token if the race failed.
     */
    private boolean mayAskSameDoor(long nowNs) {
        return hasTicket()
                && !credentials.hasJoined()
                && answerNs < Jam.SLOW_NS
                && nowNs - firstAskedNs < Locator.VERDICT_AFTER_NS;
    }

    private void enter(String serversCell, List<Address> servers, long nowNs) {
        candidateCell = serversCell;
        offerWaitNs = Budgets.OFFER_WAIT_NS + Math.min(Budgets.OFFER_WAIT_NS, Math.max(answerNs, nowNs - askedNs));
        List<Address> ranked = servers.stream()
                .filter(server -> !server.equals(skipped))
                .sorted(Comparator.comparing(failing::contains))
                .collect(Collectors.toList());
        // To a newcomer one slow door is the only sign of a jam, and the first server may as well be dead.
        long jamNs = credentials.hasJoined() ? jam.waitNs(nowNs) : Math.min(jam.waitNs(nowNs), answerNs);
        race.enter(ranked, Math.max(Locator.shortWaitNs(expectedNs()), jamNs), nowNs);
        pauseIfOver(race.restNs(ranked, nowNs));
    }

    @Override
    public Line dial(Address server) {
        // A ticket that is in doubt keeps its turns, since it alone works while the cell's directory is down.
        boolean showsTicket = hasTicket() && candidateCell.equals(cell) && (!ticketDoubted || isTicketsTurn());
        Dialer.Probed probed = offer != null && offer.server().equals(server) && !offerTaken ? offer.probed() : null;
        offerTaken = true;
        return new Line(env, jam, relay.trust(), server, "", greet(showsTicket, ""), probed).expecting(expectedNs());
    }

    @Override
    public void onSilent(Line line) {
        // A server cannot answer a ticket that it cannot open, as after a change of the cluster's key.
        boolean ticketIgnored = line.showsTicket && line.hasSaidHello() && !line.isHelloAnswered();
        ticketDoubted |= ticketIgnored;
        if (ticketIgnored && isRestoredTicket(line)) {
            race.stop(); // The token has the next turn. The ticket is kept, since overload drops hellos too.
        }
        onSetback.accept(Cause.UNREACHABLE, false);
    }

    @Override
    public void onOverloaded() {
        foundFull = true;
        if (env.nowNs() - firstAskedNs >= Locator.VERDICT_AFTER_NS) {
            onSetback.accept(Cause.OVERLOADED, false); // Until then, the next door may well know of a seat.
        }
    }

    @Override
    public void onDelayed(@Nullable Reason reason) {
        if (reason == Reason.NO_SUCH_ROOM) {
            onSetback.accept(unknownRoomCause(), isUnknownForGood(env.nowNs()));
        } else {
            // A door proves nothing, so its word does not end a listener who has been in.
            boolean isFinal = reason == Reason.WRONG_VERSION && !credentials.hasJoined();
            onSetback.accept(reason == null ? Cause.UNREACHABLE : Cause.of(reason), isFinal);
        }
        if (reason != null && hasTicket() && goal == Goal.ANY_SERVER && !isTicketsTurn()) {
            locator.stop(); // no cell takes joins, but ours may take the ticket
            pauseIfOver(0);
        }
    }

    private void ask(long nowNs) {
        askAtNs = Long.MAX_VALUE;
        askedNs = race.isOver() ? nowNs : askedNs;
        foundFull &= failures > 0;
        lostPlace &= failures > 0;
        excused = Math.min(excused, failures);
        firstAskedNs = failures == 0 ? nowNs : firstAskedNs;
        begunNs = failures == 0 ? nowNs : begunNs;
        if (!known.isEmpty()) {
            List<Address> servers = known;
            known = List.of();
            enter(cell, servers, nowNs);
            return;
        }
        if (failures == 0 && !jam.isOn(nowNs)) {
            locator.raceCellsOnce();
        }
        locator.setDisplaced(credentials.hasJoined());
        locator.setReceiptCell(cellOfSeat());
        locator.setNeedsFreeSeat(credentials.hasReceipt() || wasRefusedASeat);
        // A question that is a probe too cannot tell a full server of the receipt.
        locator.setProbing(
                failures == 0 && !credentials.hasJoined() && cellOfSeat().isEmpty());
        if (isTicketsTurn()) {
            locator.avoid("");
            locator.findServersForTicket(cell);
            return;
        }
        if (!cell.isEmpty() && (goal == Goal.ANOTHER_CELL || hasTicket())) {
            locator.avoid(cell);
        }
        if (foundFull) {
            locator.findOtherServers(preferredCell);
        } else {
            locator.findServers(preferredCell);
        }
    }

    /** The listener's own cell and the others take turns. */
    private boolean isTicketsTurn() {
        return hasTicket() && goal == Goal.ANY_SERVER && setbacks() % 2 == 0;
    }

    private int setbacks() {
        return Math.max(0, failures - excused);
    }

    /** The cell that may still hold a seat for a listener with only a receipt to show, or empty. */
    private String cellOfSeat() {
        return hasTicket() || seatIsGone ? "" : credentials.receiptCell();
    }

    private boolean hasTicket() {
        return credentials.ticket() != null;
    }

    /** A crowd that resumes makes its servers slow, and at another server each would be sent audio twice for a while. */
    private long expectedNs() {
        return hasTicket() && !credentials.hasJoined() ? Math.max(answerNs, LEAST_RESUMED_ANSWER_NS) : answerNs;
    }

    private boolean isRestoredTicket(Line line) {
        return line.showsTicket && !credentials.hasJoined();
    }

    private static boolean isAboutTheListener(Reason reason) {
        return reason != Reason.OVERLOADED && reason != Reason.DRAINING && reason != Reason.UNAVAILABLE;
    }

    /** The app's token may be newer than what it restored. But a listener that has been in ends with its room, or its removal. */
    private boolean mayNotHoldForOwnToken(Line line, Reason reason) {
        return switch (reason) {
            case ROOM_ENDED, REMOVED -> !credentials.hasJoined();
            case BAD_TOKEN, TOKEN_EXPIRED -> tokenDoubted && !line.showsTicket;
            default -> false;
        };
    }

    private void startOver() {
        race.stop();
        askAtNs = env.nowNs();
    }

    /** Once no server and no door is being waited for, plans the next try. */
    private void pauseIfOver(long retryNs) {
        if (goal != Goal.NONE && race.isOver() && !locator.isSearching() && askAtNs == Long.MAX_VALUE) {
            askAtNs = env.nowNs() + pauseNs(retryNs);
            failures++;
        }
    }

    private void retry(Cause cause, long retryNs, boolean isFinal) {
        onSetback.accept(cause, isFinal);
        race.stop();
        pauseIfOver(retryNs);
    }

    private Dialer.Greeting greet(boolean withTicket, String server) {
        Ticket ticket = credentials.ticket();
        if (withTicket && ticket != null) {
            return Dialer.Greeting.withTicket(
                    ticket, new TicketRequest(server, !credentials.hasJoined(), takes, interests).toBytes());
        }
        boolean isGuess = candidateCell.equals(locator.guesses.cell());
        byte[] receipt = isGuess ? JoinRequest.guess() : credentials.receiptToShow();
        Dialer.Greeting greeting =
                Dialer.Greeting.withToken(new JoinRequest(credentials.token(), receipt, takes, interests).toBytes());
        greeting = isGuess || candidateCell.equals(cellOfSeat()) ? greeting.withReceipt() : greeting;
        return credentials.hasJoined() || lostPlace ? greeting.displaced() : greeting;
    }

    @Override
    public long giveUpNs(Line dialled) {
        long helloWaitNs =
                dialled.isHelloAnswered() ? Budgets.ANSWER_WAIT_NS : Budgets.FIRST_ANSWER_WAIT_NS + dialled.rttNs();
        long waitNs = dialled.hasSaidHello() ? helloWaitNs : offerWaitNs;
        // After failures the network is more likely lossy than the server dead, and an abandoned join costs a seat.
        waitNs = Math.max(waitNs * (1 + Math.min(setbacks(), 2)), 2 * jam.waitNs(env.nowNs()));
        long patientNs = Math.max(dialled.heardNs(), dialled.busyUntilNs()) + waitNs;
        return Math.min(patientNs, Math.max(dialled.dialedNs, dialled.busyUntilNs()) + Acceptor.COOKIE_PERIOD_NS);
    }

    private long pauseNs(long atLeastNs) {
        long jamNs = skippedAnswers ? 3 * jam.waitNs(env.nowNs()) : 0;
        long firstNs =
                excused > failures ? FIRST_PAUSE_NS / 4 : FIRST_PAUSE_NS; // Whoever is sent on is expected elsewhere.
        long scatterNs = Locator.longestPauseNs(firstNs, failures == 0 ? 0 : env.nowNs() - begunNs);
        return Math.max(atLeastNs, jamNs) + Jitter.below(env, Math.max(scatterNs, jamNs));
    }

    private Cause unknownRoomCause() {
        return toldOfEnd ? Cause.ROOM_ENDED : Cause.NO_SUCH_ROOM;
    }

    private boolean isUnknownForGood(long nowNs) {
        unknownRoomSinceNs = unknownRoomSinceNs == 0 ? nowNs : unknownRoomSinceNs;
        return nowNs - unknownRoomSinceNs >= UNKNOWN_ROOM_PATIENCE_NS;
    }
}
