package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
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

/** A listener's session with one voice server, from the first probe on, and what that server has shown of itself. */
final class Line {
    /** Twice in a lease, and far inside the 30 s after which a NAT may forget the path. */
    private static final long PING_INTERVAL_NS = 3 * Timing.SECOND;

    private static final long PING_AGAIN_NS = 60 * Timing.MS;
    private static final long LOSSY_PING_AGAIN_NS = 220 * Timing.MS;
    private static final long LONGEST_PING_AGAIN_NS = 600 * Timing.MS;

    /** A new seat lapses soon without a ping, and its audio cannot be dated, so these do not wait for a jam. */
    private static final int FIRST_PINGS = 4;

    private static final long LAST_CHANCE_AGAIN_NS = 120 * Timing.MS;

    /** Losing the seat would cost a busy server more than the pings do. */
    private static final long LEASE_AT_RISK_NS = 2 * Timing.SECOND;

    /** The first audio after a slow handshake cannot be dated until a ping has been answered. */
    private static final long FIRST_AUDIO_NS = 250 * Timing.MS;

    /** On a link of up to 20 ms: a 35 ms promise, this, and a round trip to the standby come to 80 ms. */
    private static final long NEAR_SLACK_NS = 25 * Timing.MS;

    private static final long NEAR_RTT_NS = 20 * Timing.MS;
    private static final long LONGEST_SLACK_NS = 115 * Timing.MS;

    /** Six frames against one. */
    private static final long BUNDLES_DIFFER_NS = 100 * Timing.MS;

    private static final int MOST_MISSED_AT_ONCE = 20;

    /** Missed frames are forgiven at 8 a second. One long burst is forgiven before the standby could take over. */
    private static final long FORGIVE_FRAME_NS = 125 * Timing.MS;

    private static final int LONGEST_BURST = 8;
    private static final long LEAKY_ABOVE_NS = 6 * FORGIVE_FRAME_NS;
    private static final long FORGIVE_ALL_NS = 2 * Timing.SECOND;

    /** Loss comes in runs of datagrams, and a claim for a seat has to outlast one before the last cover runs out. */
    private static final long CLAIM_AGAIN_NS = 30 * Timing.MS;

    final long id;
    final Address address;
    final long dialedNs;
    final PeerClock clock = new PeerClock();
    final QueueDelay queue = new QueueDelay();

    /** The last frame that this server has sent or announced in time. */
    Mark newest = Mark.NONE;

    /** The same, counting frames that came too late. */
    Mark seen = Mark.NONE;

    private final Env env;
    private final Jam jam;
    private String server;
    private String cell = "";
    private @Nullable Dialer dialer;
    private @Nullable Session session;
    private @Nullable AudioKeys keys;
    private long helloNs;
    private long repeatAtNs;
    private long pingedNs;
    private int pings;
    private long heardNs;
    private long pongedNs;
    private long busyUntilNs;
    private int busyAnswers;
    private long pingAtNs;
    private long pingAgainNs = PING_AGAIN_NS;
    private long unansweredSinceNs;
    private long lastRttNs;
    private long rttNs;
    private long stampUs;
    private long promisedByNs;
    private long soundSinceNs;
    private long promiseNs;
    private long holdNs;
    private long audioNs;
    private int missed;
    private long missedNs;
    private long forgivenByNs;
    private boolean claiming;
    private boolean promising;
    private boolean feedAlive = true;
    private boolean hasSounded;
    private boolean busy;
    private boolean late;
    private boolean slow;
    private boolean skips;

    /** Dials a voice server of the cluster: the named one, or whichever has the address if the name is empty. */
    Line(Env env, Jam jam, Trust trust, Address address, String server, Dialer.Greeting greeting) {
        this.env = env;
        this.jam = jam;
        this.address = address;
        this.server = server;
        Dialer call = new Dialer(
                env,
                trust,
                address,
                peer -> peer.roles().contains(Role.VOICE) && (server.isEmpty() || server.equals(peer.node())),
                greeting);
        dialer = call;
        id = call.id();
        dialedNs = call.startedNs();
        heardNs = dialedNs;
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

    /** How often the server has answered the handshake by saying that it is busy. */
    int busyAnswers() {
        return busyAnswers;
    }

    /** Whether the server was still busy at the turn that it gave us, and a second wait is over. */
    boolean hasWaitedInVain(long nowNs) {
        return keys == null && busyAnswers > 1 && nowNs >= busyUntilNs;
    }

    /** The handshake rests until then, as the server asked. */
    long busyUntilNs() {
        return busyUntilNs;
    }

    long pongedNs() {
        return pongedNs;
    }

    long heardNs() {
        return heardNs;
    }

    long rttNs() {
        return rttNs;
    }

    /** How long the server may keep a frame back to bundle it. */
    long holdNs() {
        return holdNs;
    }

    /** How much later than promised a datagram may come before anything is made of it. */
    long slackNs() {
        return Math.min(LONGEST_SLACK_NS, NEAR_SLACK_NS + Math.max(0, rttNs - NEAR_RTT_NS) / 2);
    }

    /** Whether a frame would reach us from this server now, as far as can be told. */
    boolean isSound(long nowNs) {
        return feedAlive && nowNs < promisedByNs;
    }

    /** Whether it keeps its promises, and says that it has no feed. */
    boolean isUnfed(long nowNs) {
        return !feedAlive && nowNs < promisedByNs;
    }

    /** Whether any audio datagram has come in time. */
    boolean hasSounded() {
        return hasSounded;
    }

    /** Whether it is sending us every frame, as a standby does only while it covers. */
    boolean isPlaying(long nowNs) {
        return promising && nowNs - audioNs < Timing.MAX_AGE_NS;
    }

    /** What it sent to our old address says nothing about the link. */
    void onChallenge(long nonce) {
        promising = false;
        send(new Request.Proof(nonce));
    }

    /** Frames that it sent never came. The count is a difference of sequences, which may have jumped. */
    void onMissed(long frames, long nowNs) {
        missed = (int) Math.min(Integer.MAX_VALUE, missed + Math.max(1, Math.min(frames, MOST_MISSED_AT_ONCE)));
        missedNs = nowNs;
        long debtNs =
                Math.max(0, forgivenByNs - nowNs) + Math.max(1, Math.min(frames, LONGEST_BURST)) * FORGIVE_FRAME_NS;
        forgivenByNs = nowNs + Math.min(debtNs, FORGIVE_ALL_NS);
    }

    /** Whether more of its frames are being lost than asking for them again can make up for. */
    boolean isLeaky(long nowNs) {
        return forgivenByNs - nowNs > LEAKY_ABOVE_NS;
    }

    int missed() {
        return missed;
    }

    long missedNs() {
        return missedNs;
    }

    /** When the last audio datagram came, in time or not. */
    long audioNs() {
        return audioNs;
    }

    /** Whether that datagram said that the server is busy, and is recent. */
    boolean isBusy() {
        return busy && env.nowNs() - audioNs < Timing.SECOND;
    }

    /** Whether that datagram was too old to play. */
    boolean isLate() {
        return late;
    }

    /** Whether that datagram took so long that only a beacon could count on being in time. */
    boolean isSlow() {
        return slow;
    }

    /** Whether that datagram gave up on the frames before its own. */
    boolean skips() {
        return skips;
    }

    /** Whether it is busy, and asks for more time than the other by more than any size of bundle explains. */
    boolean lagsMoreThan(Line other) {
        return isBusy() && promiseNs - other.promiseNs > BUNDLES_DIFFER_NS;
    }

    long promisedByNs() {
        return promisedByNs;
    }

    long soundSinceNs() {
        return soundSinceNs;
    }

    /** For how long a handshake or a ping has gone unanswered. */
    long unansweredNs(long nowNs) {
        long sinceNs = keys == null ? Math.max(heardNs, busyUntilNs) : unansweredSinceNs;
        return sinceNs == 0 ? 0 : nowNs - sinceNs;
    }

    void onHandshake(int type, Reader in) {
        if (dialer != null) {
            dialer.onDatagram(type, in);
            if (type == Datagram.AUDIO) {
                heardNs = env.nowNs(); // we are seated, and the welcome is worth waiting for
            } else if (type == Datagram.BUSY && env.nowNs() >= busyUntilNs) {
                long forNs = dialer.busyForNs();
                busyUntilNs = env.nowNs() + forNs + Jitter.below(env, forNs / 8);
                busyAnswers++;
            }
            Certificate peer = dialer.peer();
            if (session == null && peer != null) {
                session = dialer.session();
                server = peer.node();
                cell = peer.cell();
                helloNs = env.nowNs();
                heardNs = helloNs;
                rttNs = Math.max(0, helloNs - Math.max(dialedNs, busyUntilNs));
                lastRttNs = rttNs;
                repeatAtNs = 0;
            }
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
        keys = welcome.keys();
        clock.onAnswer(helloNs, welcome.helloUs(), nowNs);
        if (welcome.joined() != null) {
            promisedByNs = nowNs + rttNs + FIRST_AUDIO_NS;
        }
    }

    void onPong(Reply.Pong pong, long nowNs) {
        long askedNs = Math.min(pong.askedNs(), nowNs);
        pongedNs = nowNs;
        clock.onAnswer(askedNs, pong.serverUs(), nowNs);
        // The lesser of two samples follows a change of network, but not one stall.
        rttNs = Math.min(nowNs - askedNs, lastRttNs);
        lastRttNs = nowNs - askedNs;
        if (unansweredSinceNs != 0 && askedNs >= unansweredSinceNs && clock.isKnown()) {
            unansweredSinceNs = 0;
            claiming = false;
            pingAgainNs = PING_AGAIN_NS;
            // Each session renews at its own point in the interval, so a crowd that joined together does not.
            long earliestNs = askedNs + PING_INTERVAL_NS / 6;
            pingAtNs = earliestNs + Math.floorMod(id - earliestNs, PING_INTERVAL_NS);
        }
    }

    /** Notes an audio datagram. One that was overtaken or replayed says nothing of the present. */
    void onAudio(AudioHead head, long datagramStampUs, long delayNs, boolean inTime, long nowNs) {
        if (datagramStampUs <= stampUs) {
            return;
        }
        stampUs = datagramStampUs;
        queue.onArrival(stampUs, nowNs);
        heardNs = nowNs;
        audioNs = nowNs;
        promising = head.nextMs() > 0;
        busy = head.busy();
        late = !inTime;
        slow = delayNs >= Jam.SLOW_NS;
        skips = head.previous().equals(Mark.NONE);
        if (inTime) {
            soundSinceNs = isSound(nowNs) ? soundSinceNs : nowNs;
            hasSounded = true;
            feedAlive = head.feedAlive();
            holdNs = head.holdMs() * Timing.MS;
            promiseNs = head.nextMs() * Timing.MS;
            promisedByNs = nowNs + promiseNs + slackNs();
        }
    }

    /** Has the next ping go by the given time, unless one is already being repeated. */
    void pingBy(long atNs) {
        if (unansweredSinceNs == 0) {
            pingAtNs = Math.min(pingAtNs, atNs);
        }
    }

    /** Pings at once, and takes no earlier ping's answer for this one's. */
    void pingAfresh() {
        unansweredSinceNs = 0;
        pingAgainNs = PING_AGAIN_NS;
        pingAtNs = 0;
    }

    /** Its next ping asks for the seat, which must be granted while the cover lasts. */
    void onTakeOver() {
        claiming = true;
    }

    boolean isPingDue(long nowNs) {
        return keys != null && nowNs >= pingDueNs(nowNs);
    }

    /** A ping that is not pressing is repeated slowly, so that a server does not wake to several from each listener. */
    void ping(Request.Ping ping, boolean pressing, long nowNs) {
        send(ping);
        pingedNs = nowNs;
        pings = Math.min(pings + 1, FIRST_PINGS);
        unansweredSinceNs = unansweredSinceNs == 0 ? nowNs : unansweredSinceNs;
        // On a lossy link that still brings audio, a burst must not outlast the lease.
        long longestNs = missed > 0 && isPlaying(nowNs) ? LOSSY_PING_AGAIN_NS : LONGEST_PING_AGAIN_NS;
        longestNs = claiming && isSound(nowNs) && nowNs > unansweredSinceNs ? CLAIM_AGAIN_NS : longestNs;
        boolean atRisk = nowNs - unansweredSinceNs >= LEASE_AT_RISK_NS;
        longestNs = atRisk && isPlaying(nowNs) ? Math.min(longestNs, LAST_CHANCE_AGAIN_NS) : longestNs;
        boolean spare = (isBusy() || !pressing) && !atRisk;
        pingAtNs = nowNs + (spare ? LONGEST_PING_AGAIN_NS : Math.min(rttNs + pingAgainNs, longestNs));
        pingAgainNs = Math.min(pingAgainNs * 3 / 2, LONGEST_PING_AGAIN_NS);
    }

    /** Repeats the handshake if it is due, and returns when that or a ping is next due. */
    long onTick() {
        long nowNs = env.nowNs();
        if (dialer == null) {
            return pingDueNs(nowNs);
        }
        if (nowNs >= Math.max(busyUntilNs, repeatAtNs)) {
            repeatAtNs = Math.max(dialer.onTick(), nowNs + jam.waitNs(nowNs));
        }
        return Math.max(busyUntilNs, repeatAtNs);
    }

    private long pingDueNs(long nowNs) {
        return jam.isOn(nowNs) && pings >= FIRST_PINGS ? Math.max(pingAtNs, pingedNs + jam.waitNs(nowNs)) : pingAtNs;
    }

    /** Before the hello there is no session, and nothing goes. */
    void send(Request request) {
        if (session != null) {
            session.send(env, request.write(new Writer()));
        }
    }
}
