package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.message.ItemSection;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.time.Jitter;
import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/** A listener's session with one voice server: the handshake, and the pings that keep it and measure it. */
final class Line implements Failover.Standby {
    /** Twice in a lease, and far inside the 30 s after which a NAT may forget the path. */
    private static final long PING_INTERVAL_NS = 3 * Timing.SECOND;

    /** While the server's audio arrives, a ping without an answer was lost, and a burst must not outlast the lease. */
    private static final long PING_THROUGH_LOSS_NS = 100 * Timing.MS;

    private static final long ANSWERED_LATELY_NS = 700 * Timing.MS;
    private static final int QUICK_READINGS = 16;

    /** A welcome that is further than this behind its audio was lost. */
    private static final long OVERTAKEN_NS = 30 * Timing.MS;

    /** The word that it has lost its place may itself be lost. */
    private static final long LONGEST_QUEUED_REST_NS = 800 * Timing.MS;

    final long id;
    final Address address;
    final long dialedNs;
    final boolean showsTicket;
    final PeerClock clock = new PeerClock();
    final Reception heard = new Reception();

    /** The flags of its last {@link ItemSection}. */
    int itemFlags;

    private final Env env;
    private final Jam jam;
    private final Backoff backoff;
    private String server;
    private String cell = "";
    private String behind = "";
    private @Nullable Dialer dialer;
    private @Nullable Session session;
    private @Nullable AudioKeys keys;
    private long helloNs;
    private long repeatAtNs;
    private long repeatedNs;
    private long hurriedNs;
    private long restedNs;
    private long heardNs;
    private long renewedNs;
    private long busyUntilNs;
    private int busyAnswers;
    private boolean wasKeptWaiting;
    private int quickReadingsLeft = QUICK_READINGS;
    private long pingedNs;
    private long pingAtNs;
    private long askWhyAtNs = Long.MAX_VALUE;
    private long knockedNs;
    private long unansweredSinceNs;
    private long lastRttNs;
    private long rttNs;

    /** Dials a voice server of the cluster: the named one, or whichever has the address if the name is empty. */
    Line(
            Env env,
            Jam jam,
            Trust trust,
            Address address,
            String server,
            Dialer.Greeting greeting,
            Dialer.@Nullable Probed probed) {
        showsTicket = greeting.ticket() != null;
        this.env = env;
        this.jam = jam;
        this.address = address;
        this.server = server;
        backoff = new Backoff(jam);
        Dialer call = new Dialer(
                env,
                trust,
                address,
                peer -> peer.roles().contains(Role.VOICE) && (server.isEmpty() || server.equals(peer.node())),
                greeting,
                probed);
        dialer = call;
        id = call.id();
        dialedNs = call.startedNs();
        heardNs = dialedNs;
    }

    /** See {@link Dialer#expectAnswersIn}. */
    Line expecting(long answerNs) {
        if (dialer != null) {
            dialer.expectAnswersIn(answerNs);
        }
        return this;
    }

    /** The server that its hello asks it to stand by for. */
    Line standingByFor(String itsServer) {
        behind = itsServer;
        return this;
    }

    boolean isSentAway() {
        return dialer != null && dialer.isSentAway();
    }

    /** Whether the hello waits in the server's queue, so that another would only waste a join. */
    boolean isQueued() {
        return dialer != null && dialer.isQueued();
    }

    /** A ticket's hello is opened before it is queued, so this is the only word of the queue that it gets. */
    void onPending() {
        wasKeptWaiting |= showsTicket;
    }

    /** Whether its hello has waited in the server's queue. */
    boolean wasKeptWaiting() {
        return wasKeptWaiting;
    }

    /** Says hello at once, to a server of this cell that is about as far away as the last. */
    void skipProbe(byte[] voucher, String itsCell, long likelyRttNs) {
        if (dialer != null) {
            dialer.skipProbe(voucher);
            cell = itsCell;
            onHello(dialer.session(), likelyRttNs);
        }
    }

    String server() {
        return server;
    }

    String cell() {
        return cell;
    }

    /** Null until the server has welcomed us. */
    @Nullable
    AudioKeys keys() {
        return keys;
    }

    boolean hasSaidHello() {
        return session != null;
    }

    /** Whether anything at all has come in answer to the hello. */
    boolean isHelloAnswered() {
        return session != null && Math.max(heardNs, busyUntilNs) > helloNs;
    }

    /** How often the server has answered the handshake by turning it away for a time. */
    int busyAnswers() {
        return busyAnswers;
    }

    /** Whether the server was still busy at the turn that it gave us, and a second wait is over. */
    boolean hasWaitedInVain(long nowNs) {
        return keys == null && busyAnswers > 1 && nowNs >= busyUntilNs && !isQueued();
    }

    /** The handshake rests until then, as the server asked. */
    long busyUntilNs() {
        return busyUntilNs;
    }

    long heardNs() {
        return heardNs;
    }

    /** Whether anything has come on this session lately, be it audio or an answer. */
    boolean answers(long nowNs) {
        return hasSaidHello() && nowNs - heardNs < ANSWERED_LATELY_NS;
    }

    /** Whether a ping has been answered, so that the round trip is known apart from the handshake's work. */
    boolean isMeasured() {
        return renewedNs > helloNs;
    }

    /**
     * Whether the server has forgotten this session, or soon will. That is sure if we were frozen and sent no ping. One
     * that we did send may have renewed it, if audio still comes or its answer may be on the way.
     */
    boolean hasLapsed(long nowNs) {
        boolean mayBeRenewed = unansweredSinceNs != 0
                && (heard.isSound(nowNs) || jam.isOverload(nowNs) || unansweredNs(nowNs) < 2 * rttNs);
        return nowNs - Math.max(renewedNs, dialedNs) >= Request.LEASE_MS * Timing.MS && !mayBeRenewed;
    }

    long rttNs() {
        return rttNs;
    }

    /** For how long a handshake or a ping has gone unanswered. */
    long unansweredNs(long nowNs) {
        return waitingSinceNs() == 0 ? 0 : nowNs - waitingSinceNs();
    }

    /** Whether a ping is under way, or about to go. */
    boolean owesAnswer(long nowNs) {
        return waitingSinceNs() != 0 || isPingDue(nowNs);
    }

    private long waitingSinceNs() {
        return keys == null ? Math.max(heardNs, busyUntilNs) : unansweredSinceNs;
    }

    /** A server that bundles shows less in a given time, and one that is nearly full needs its claims far apart. */
    @Override
    public long trialNs() {
        long scatterNs = heard.isTight() ? 4 * Failover.TRIAL_NS : Failover.TRIAL_NS / 2;
        return Failover.TRIAL_NS + heard.holdNs() + Math.floorMod(id, scatterNs);
    }

    @Override
    public boolean isUnasked() {
        return heard.isUnasked();
    }

    @Override
    public boolean isPoor() {
        return heard.isBusy(env.nowNs()) || heard.isLosing();
    }

    void onHandshake(int type, Reader in) {
        if (dialer != null) {
            dialer.onDatagram(type, in);
            if (type == Datagram.BUSY && env.nowNs() >= busyUntilNs) {
                long forNs = Math.min(dialer.busyForNs(), dialer.isQueued() ? LONGEST_QUEUED_REST_NS : Long.MAX_VALUE);
                busyUntilNs = env.nowNs() + forNs + Jitter.below(env, forNs / 8);
                busyAnswers += dialer.isQueued() ? 0 : 1;
                wasKeptWaiting |= dialer.isQueued();
            }
            Certificate peer = dialer.peer();
            if (peer != null && session != dialer.session()) {
                server = peer.node();
                cell = peer.cell();
                onHello(dialer.session(), Math.max(0, env.nowNs() - Math.max(dialedNs, busyUntilNs)));
            }
        }
    }

    private void onHello(@Nullable Session opened, long firstRttNs) {
        session = opened;
        helloNs = env.nowNs();
        heardNs = helloNs;
        rttNs = firstRttNs;
        lastRttNs = rttNs;
        repeatAtNs = 0;
    }

    /**
     * For a standby that is needed as it is dialled: repeats its hello while that is young, and then asks for cover.
     *
     * @param askByNs from then on it is asked even before it has answered
     */
    void hurry(long askByNs, long nowNs) {
        if (nowNs - hurriedNs < Math.max(Covers.STEADILY_NS, jam.waitNs(nowNs))) {
            return;
        }
        hurriedNs = nowNs;
        if (dialer == null) {
            cover(Mark.NONE);
        } else if (nowNs - dialedNs < Timing.MAX_AGE_NS) {
            repeatAtNs = 0;
            dialer.hurry();
            if (nowNs >= askByNs) {
                repeatHello(dialer, nowNs);
                cover(Mark.NONE);
            }
        }
    }

    /** A welcome dates audio from the first hello, which may have been lost long ago. So a ping goes with this one. */
    private void repeatHello(Dialer call, long nowNs) {
        call.hurry();
        repeatAtNs = Math.max(call.onTick(), nowNs + jam.waitNs(nowNs));
        repeatedNs = nowNs;
        if (nowNs - helloNs >= Covers.STEADILY_NS) {
            send(new Request.Ping(nowNs, false, 0, behind, "", 0));
        }
    }

    /** For one that is not needed after all. Its hello may have been held up, and be about to start it. */
    void callOff(long nowNs) {
        boolean mayStart = keys == null && nowNs - restedNs >= Covers.STEADILY_NS && !isInDoubt(nowNs);
        if (mayStart || playsOn()) {
            rest();
        }
    }

    /** Whether a ping or the handshake should have been answered by now. */
    boolean isInDoubt(long nowNs) {
        return nowNs >= doubtAtNs();
    }

    long doubtAtNs() {
        return waitingSinceNs() == 0 ? Long.MAX_VALUE : waitingSinceNs() + rttNs + Timing.MAX_AGE_NS;
    }

    boolean awaitsWelcomeFrom(Address from) {
        return session != null && keys == null && from.equals(address);
    }

    /** Before the welcome it cannot be opened, but shows that the welcome is worth waiting for. */
    void onAudio(long nowNs) {
        heardNs = nowNs;
        busyUntilNs = Math.min(busyUntilNs, nowNs); // The wait is over, and the welcome may have been lost.

        askWhyAtNs = Long.MAX_VALUE;
        if (dialer != null) {
            dialer.hurry();
            // In step with the audio, a link that drops every other datagram would drop every welcome.
            long waitNs = OVERTAKEN_NS + Jitter.below(env, 2 * OVERTAKEN_NS);
            repeatAtNs = Math.min(repeatAtNs, nowNs + Math.max(waitNs, jam.waitNs(nowNs)));
        }
    }

    /** Null if the datagram is forged, or a copy. */
    @Nullable
    Reply open(Reader sealed, long nowNs) {
        Reader message = session == null ? null : session.open(sealed);
        if (message == null) {
            return null;
        }
        heardNs = nowNs;
        return Reply.read(message);
    }

    void onWelcome(Reply.Welcome welcome, long nowNs) {
        dialer = null;
        hurriedNs = 0;
        keys = welcome.keys();
        renewedNs = helloNs;
        clock.onAnswer(helloNs, welcome.helloUs(), nowNs);
        if (welcome.joined() != null) {
            // After a slow handshake, the first audio cannot be dated until a ping has been answered.
            heard.expectBy(nowNs + rttNs + Failover.TRIAL_NS);
        }
    }

    void onPong(Reply.Pong pong, long nowNs) {
        long askedNs = Math.min(pong.askedNs(), nowNs);
        renewedNs = Math.max(renewedNs, askedNs);
        clock.onAnswer(askedNs, pong.serverUs(), nowNs);
        // The lesser of two samples follows a change of network, but not one stall.
        long cameNs = Math.max(askedNs, nowNs - env.waitedNs());
        rttNs = Math.min(cameNs - askedNs, lastRttNs);
        lastRttNs = cameNs - askedNs;
        if (unansweredSinceNs != 0 && askedNs >= unansweredSinceNs && clock.isKnown()) {
            unansweredSinceNs = 0;
            // Each session renews at its own point in the interval, so a crowd that joined together does not.
            long earliestNs = askedNs + PING_INTERVAL_NS / 6;
            pingAtNs = earliestNs + Math.floorMod(id - earliestNs, PING_INTERVAL_NS);
        }
        if (jam.ration.onAnswer(askedNs, cameNs)) {
            pingSoon();
        }
    }

    /**
     * The server has broken its promise. A ping finds out a new address or an ended seat, but a server that is only late
     * must not get one from everybody. So the first waits, and is called off if audio returns. Later ones go only while
     * nothing at all is heard.
     */
    void onSilence(long waitNs) {
        long firstNs = heard.promisedByNs() + waitNs + Math.floorMod(id, waitNs);
        long laterNs = Math.max(heardNs, pingedNs) + Math.max(Backoff.LONGEST_NS - rttNs, jam.waitNs(env.nowNs()));
        if (unansweredSinceNs == 0) {
            askWhyAtNs = Math.min(askWhyAtNs, pingedNs < firstNs ? firstNs : laterNs);
        }
    }

    /**
     * Sends one datagram in each long silence. The server ignores it unless it comes from a new address, so it costs a
     * server that is only late next to nothing. Returns when to call again.
     */
    long knock(long nowNs) {
        long atNs = heard.knockAtNs();
        if (knockedNs < atNs && atNs <= nowNs) {
            knockedNs = nowNs;
            send(new Request.Proof(0, Mark.NONE));
        }
        return atNs > nowNs ? atNs : Long.MAX_VALUE;
    }

    /** Pings now, unless a ping is already being repeated. */
    void pingSoon() {
        pingAtNs = unansweredSinceNs == 0 ? 0 : pingAtNs;
    }

    /**
     * Frames look too old by the jitter of our quickest ping. A new session has had few, so its first ones do not wait
     * for each other's answers.
     */
    void readClockAgain(long nowNs) {
        if (jam.settling.isStillCrowded(nowNs)) {
            pingAtNs = unansweredSinceNs == 0 ? Math.min(pingAtNs, pingedNs + Timing.MAX_AGE_NS) : pingAtNs;
        } else if (quickReadingsLeft > 0 && nowNs - pingedNs >= Covers.STEADILY_NS && !jam.isOn(nowNs)) {
            quickReadingsLeft--;
            pingAtNs = 0;
        } else {
            pingSoon();
        }
    }

    /** Pings at once, and takes no earlier ping's answer for this one's. */
    void pingAfresh() {
        unansweredSinceNs = 0;
        pingAtNs = 0;
    }

    boolean isPingDue(long nowNs) {
        return keys != null && nowNs >= nextPingNs();
    }

    private long nextPingNs() {
        return Math.max(Math.min(pingAtNs, askWhyAtNs), jam.ration.nextPingNs(pingedNs));
    }

    /** How soon a ping is repeated if it has no answer. */
    enum Urgency {
        /** It is only news, which the server need not answer. Or another plays for it, and it must not wake to several pings. */
        LOW,
        USUAL
    }

    void ping(Request.Ping ping, Urgency urgency, long nowNs) {
        send(ping);
        pingedNs = nowNs;
        askWhyAtNs = Long.MAX_VALUE;
        boolean isFirst = unansweredSinceNs == 0;
        unansweredSinceNs = isFirst ? nowNs : unansweredSinceNs;
        boolean leaseIsSafe = nowNs - unansweredSinceNs < PING_INTERVAL_NS / 2;
        if (urgency == Urgency.LOW || (heard.isBusy(nowNs) && leaseIsSafe)) {
            pingAtNs = backoff.nextNs(Backoff.LONGEST_NS, nowNs);
        } else {
            long throughLossNs = jam.settling.isCrowded(nowNs) ? Timing.MAX_AGE_NS : PING_THROUGH_LOSS_NS;
            long atMostNs = heard.isPlaying(nowNs) ? throughLossNs : Backoff.LONGEST_NS;
            long answerNs = isFirst ? Math.min(rttNs, Timing.MAX_AGE_NS) + heard.holdNs() : 0;
            pingAtNs = backoff.nextNs(atMostNs / 4, atMostNs, nowNs) + answerNs;
        }
    }

    /** Repeats the handshake if it is due, and returns when that or a ping is next due. */
    long onTick() {
        long nowNs = env.nowNs();
        if (dialer == null) {
            return nextPingNs();
        }
        if (nowNs >= Math.max(busyUntilNs, repeatAtNs)) {
            repeatAtNs = Math.max(dialer.onTick(), nowNs + jam.waitNs(nowNs));
        }
        return Math.max(busyUntilNs, repeatAtNs);
    }

    @Override
    public void cover(Mark after) {
        long nowNs = env.nowNs();
        boolean isOverdue = nowNs - Math.max(helloNs, repeatedNs) > rttNs + Covers.STEADILY_NS;
        if (dialer != null && session != null && isOverdue && nowNs >= busyUntilNs && !jam.isOn(nowNs)) {
            repeatHello(dialer, nowNs);
        }
        send(new Request.Cover(after, clock.isKnown() ? Math.max(0, clock.latestPeerUs(nowNs)) : 0));
    }

    @Override
    public boolean playsOn() {
        return heard.isPlaying(env.nowNs()) && !heard.isUnasked() && heard.audioNs() > restedNs + rttNs;
    }

    @Override
    public void rest() {
        restedNs = env.nowNs();
        if (!heard.isPlaying(restedNs)) {
            pingSoon(); // it may have been asked in vain
        }
        send(new Request.Rest());
    }

    static void hangUp(@Nullable Line line) {
        if (line != null) {
            line.send(new Request.Leave());
        }
    }

    /** Before the hello there is no session, and nothing goes. */
    void send(Request request) {
        if (session != null && (!isForHelp(request) || jam.ration.trySpend(env.nowNs()))) {
            session.send(env, request.write(new Writer()));
        }
    }

    private static boolean isForHelp(Request request) {
        return request instanceof Request.Resend
                || request instanceof Request.Cover
                || request instanceof Request.Rest
                || request instanceof Request.Warn;
    }
}
