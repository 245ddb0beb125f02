package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.level.NodeBuild;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.time.WallCredit;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Steering;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated, unreliable channel to one role of another node. The object outlives the sessions under it, so it
 * stays the same while that node restarts.
 */
public final class Link {
    /** How many of a broker's threads can {@linkplain #sendBulk send in bulk}. */
    public static final int BULK_THREADS = 9;

    static final long PING_INTERVAL_NS = 200 * Timing.MS;
    public static final long DOWN_AFTER_NS = 3 * PING_INTERVAL_NS + 100 * Timing.MS;

    /**
     * What a link from a cell may bring to a broker or the registry. A bridge with 10,000 rooms sends under 100 messages
     * a second, and a room server in a stampede about 3,000.
     */
    private static final long MESSAGE_COST_NS = Timing.SECOND / 5000;

    /** The pace at which a whole catalog may be fetched: 12,800 pages a second, or about 130 Mbit/s. */
    static final long PAGE_COST_NS = Timing.SECOND / 12_800;

    private static final long UNCLAIMED = -1;

    private final Env env;
    private final String node;
    private final Role role;
    private final String cell;
    private final boolean dialed;
    private final Answers answers;
    private final Allowance allowance = new Allowance(MESSAGE_COST_NS, Timing.SECOND);
    private final Allowance signatures = new Allowance(PING_INTERVAL_NS / 2, Timing.SECOND);
    private final Allowance pages = new Allowance(PAGE_COST_NS, 100 * Timing.MS);
    private @Nullable Session session;
    private @Nullable Credential credential;
    private @Nullable Session displaced;
    private @Nullable Credential displacedCredential;
    private volatile List<Session> bulk = List.of();
    private List<Session> displacedBulk = List.of();
    private int vettedSerial;
    private PeerClock clock = new PeerClock();
    private WallCredit wall = new WallCredit(clock);
    private final ClockHistory history = new ClockHistory();

    /** By its last ping. */
    boolean isOutOfGroup;

    boolean leads;
    boolean isListening;
    LevelCheck.InForce inForce = LevelCheck.InForce.UNKNOWN;
    int highestInCell = Integer.MAX_VALUE;
    int recordsLevel;

    private DenyListReport denials = new DenyListReport();
    private FeedState feed;
    private long creditNs;
    private long onwardCreditNs;
    private long heardNs;
    private long catalogVersion = UNCLAIMED;
    private long rememberedVersion = UNCLAIMED;
    private long heardOfVersion;
    private boolean caughtUp;
    private boolean hasPingedSinceBreak;
    private boolean isInStep;
    private Currency.Touch touch = Currency.Touch.NONE;
    private NodeBuild build = NodeBuild.UNKNOWN;
    private boolean isOwnEndAside;
    /** It outlives a session, so that a node which stands aside is not up until its next ping. */
    private boolean isOtherEndAside;

    private int sessions;

    Link(Env env, String node, Role role, String cell, boolean dialed) {
        this.env = env;
        this.node = node;
        this.role = role;
        this.cell = cell;
        this.dialed = dialed;
        answers = new Answers(env);
        feed = new FeedState(dialed);
    }

    public String node() {
        return node;
    }

    public Role role() {
        return role;
    }

    /** The cell on the other node's certificate. */
    public String cell() {
        return cell;
    }

    /** Whether we dialed it, rather than it us. */
    public boolean isDialed() {
        return dialed;
    }

    public boolean isUp() {
        return silentNs() < DOWN_AFTER_NS;
    }

    public Answers answers() {
        return answers;
    }

    /** How long ago anything last arrived, or {@code Long.MAX_VALUE} if nothing has, or either end {@linkplain LevelCheck stands aside}. */
    public long silentNs() {
        return carriesOnlyPings() ? Long.MAX_VALUE : unheardNs();
    }

    boolean carriesOnlyPings() {
        return isOwnEndAside || isOtherEndAside;
    }

    void setOwnEndAside(boolean isAside) {
        isOwnEndAside = isAside;
    }

    /** Whether pings arrive, even if it is not up. */
    boolean isHeard() {
        return unheardNs() < DOWN_AFTER_NS;
    }

    long unheardNs() {
        return session == null ? Long.MAX_VALUE : env.nowNs() - heardNs;
    }

    /** Rises with each new session, after which the other end may have forgotten everything. */
    public int sessions() {
        return sessions;
    }

    public PeerClock clock() {
        return clock;
    }

    /** See {@link WallCredit}. It is 0 unless both ends trust their wall clocks. */
    public long creditNs() {
        return creditNs;
    }

    /** The most credit that the other end, and the farthest of those whom it feeds, could have use for together. */
    public long mostCreditNs() {
        return wall.mostCreditNs() + onwardCreditNs;
    }

    void onOnwardCredit(long ns) {
        onwardCreditNs = ns;
    }

    public ClockHistory history() {
        return history;
    }

    WallCredit wall() {
        return wall;
    }

    void onClocks(long askedNs, long run, long peerUs, long peerWallMs, boolean bothTrusted) {
        long nowNs = env.nowNs();
        clock.onAnswer(askedNs, peerUs, nowNs);
        wall.onAnswer(peerUs, peerWallMs, 0, nowNs, env.wallMs());
        creditNs = bothTrusted ? wall.creditNs() : 0;
        history.onAnswer(run, peerUs, clock.earliestLocalNs(peerUs, nowNs));
    }

    /** The catalog version that the other end last claimed to have. */
    public long catalogVersion() {
        return Math.max(0, catalogVersion);
    }

    /** Whether the other end has said, in this session, that it has no catalog. */
    public boolean hasNoCatalog() {
        return catalogVersion == 0;
    }

    /** The highest catalog version that the other end has, or had before it started. */
    public long highestVersion() {
        return Math.max(catalogVersion(), rememberedVersion);
    }

    /**
     * Whether the other end is there, and has said in this session that it never had a catalog beyond this version. A broker must
     * also have handed over its deny-list.
     */
    public boolean vouchesFor(long version) {
        return isUp() && rememberedVersion != UNCLAIMED && highestVersion() <= version && denials.isComplete();
    }

    DenyListReport denials() {
        return denials;
    }

    /** Whether the other end has this catalog version, and will know after a restart that it has had it. */
    public boolean hasSynced(long version) {
        return catalogVersion >= version && rememberedVersion >= version;
    }

    void remembers(long version) {
        rememberedVersion = version;
    }

    /** The build that the other end says it runs, while it is heard. */
    public NodeBuild build() {
        return isHeard() ? build : NodeBuild.UNKNOWN;
    }

    /** Sends a message that starts with its {@link Topic}. Before the first session it goes nowhere. */
    public void send(Writer message) {
        if (!carriesOnlyPings()) {
            sendPing(message);
        }
    }

    void sendPing(Writer message) {
        if (session != null) {
            session.send(env, message);
        }
    }

    /**
     * The same for what may come to a bridge faster than it can take it. That goes under other sessions, whose numbers
     * {@linkplain Steering steer} it to another socket, so that it cannot crowd out the link's other messages. Each of the
     * broker's threads has such a session, so this is the one method that they may all call, each with its own number.
     */
    public void sendBulk(int thread, Env ofThread, Writer message) {
        List<Session> sessions = bulk;
        if (!sessions.isEmpty()) {
            sessions.get(thread).send(ofThread, message);
        }
    }

    /** Those on which the other end may send. */
    Stream<Session> inboundSessions() {
        return Stream.concat(Stream.ofNullable(session), dialed ? bulk.stream() : Stream.ofNullable(displaced));
    }

    /** For the number of one of those. */
    @Nullable
    Session session(long id) {
        if (isDisplaced(id)) {
            return displaced;
        }
        return session == null || session.id() == id ? session : bulk.get((int) (~session.id() ^ id));
    }

    private List<Session> deriveBulk(Session first) {
        boolean joinsBrokerAndBridge = role == (dialed ? Role.BROKER : Role.BRIDGE);
        return IntStream.range(0, joinsBrokerAndBridge ? BULK_THREADS : 0)
                .mapToObj(thread -> first.derive(~first.id() ^ thread))
                .toList();
    }

    @Nullable
    Session session() {
        return session;
    }

    /** On a link that we accepted, the session before this one. Its holder may turn out to be the one that lives. */
    @Nullable
    Session displaced() {
        return displaced;
    }

    boolean isDisplaced(long sessionId) {
        return displaced != null && displaced.id() == sessionId;
    }

    /** The message that has just come was asked for, so it does not count against what the other end may bring. */
    public void excuseMessage() {
        allowance.refund();
    }

    FeedState feed() {
        return feed;
    }

    Allowance allowance() {
        return allowance;
    }

    @Nullable
    Credential credential() {
        return credential;
    }

    @Nullable
    Credential displacedCredential() {
        return displacedCredential;
    }

    /** The last change of keys that the other end is known to have come through. */
    int vettedSerial() {
        return vettedSerial;
    }

    void vetted(int serial) {
        vettedSerial = serial;
    }

    void renew(Credential newCredential) {
        credential = newCredential;
        vettedSerial = 0;
    }

    /** Spends from what the other end may make us sign or verify. */
    boolean mayCostASignature() {
        return signatures.trySpend(env.nowNs());
    }

    /** Spends from the pages of the catalog that the other end may make us send. */
    boolean mayCostAPage() {
        return pages.trySpend(env.nowNs());
    }

    /** Forgets its sessions, so that nothing more is sent on them. */
    void cut() {
        session = displaced = null;
        bulk = displacedBulk = List.of();
        credential = displacedCredential = null;
    }

    void start(Session newSession, Credential newCredential) {
        List<Session> newBulk = newSession.equals(displaced) ? displacedBulk : deriveBulk(newSession);
        displacedBulk = bulk;
        bulk = newBulk;
        displaced = dialed ? null : session;
        displacedCredential = dialed ? null : credential;
        renew(newCredential);
        session = newSession;
        clock = new PeerClock();
        wall = new WallCredit(clock);
        denials = new DenyListReport();
        feed = new FeedState(dialed);
        creditNs = 0;
        catalogVersion = UNCLAIMED;
        rememberedVersion = UNCLAIMED;
        heardOfVersion = 0;
        caughtUp = false;
        build = NodeBuild.UNKNOWN;
        inForce = LevelCheck.InForce.UNKNOWN;
        touch = Currency.Touch.NONE;
        sessions++;
        onBreak();
        heard();
    }

    void heard() {
        if (!isUp()) {
            onBreak();
        }
        heardNs = env.nowNs();
    }

    private void onBreak() {
        hasPingedSinceBreak = false;
        isInStep = false;
    }

    /** For a source of the catalog: whether what it took in while the link was last down has got here. */
    public boolean isInStep() {
        return isInStep && isUp();
    }

    void onOwnVersion(long version) {
        isInStep |= hasPingedSinceBreak && version >= newestVersion();
    }

    void runs(NodeBuild claim) {
        build = claim;
        isOtherEndAside = claim.fit().standsAside();
    }

    /** A message may name any version that its sender has, as a probe names 0. */
    void claims(long version) {
        catalogVersion = Math.max(catalogVersion, version);
    }

    /** A ping names the newest. */
    void claimsNoMoreThan(long version) {
        catalogVersion = Math.min(catalogVersion, version);
        hasPingedSinceBreak = true;
    }

    /** The newest catalog version that the other end has, or has said that it lacks. */
    long newestVersion() {
        return Math.max(catalogVersion, heardOfVersion);
    }

    void hasHeardOf(long version) {
        heardOfVersion = version;
    }

    /** Whether the other end last said that its catalog has caught up. */
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    Currency.Touch touch() {
        return touch;
    }

    void claimsTouch(Currency.Touch claim) {
        touch = claim;
    }

    void claimsCaughtUp(boolean claim) {
        caughtUp = claim;
    }

    @Override
    public String toString() {
        return role + " " + node;
    }
}
