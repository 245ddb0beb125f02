package com.stagecast.relay.protocol.wire;

/**
 * The waits that a failover or a join can go through, in clients and servers, and the limits that they must add up to.
 * {@code BudgetsTest} does the sums.
 */
public final class Budgets {
    // A failover within a cell.

    /** The longest gap that the loss of one server may cause. */
    public static final long GAP_NS = 500 * Timing.MS;

    /** How often a bridge calls the roll of its voice servers. */
    public static final long ROLL_CALL_NS = 18 * Timing.MS;

    /** Two calls may go unanswered, so a death is known in 36 to 54 ms. */
    public static final long ABSENT_AFTER_NS = ROLL_CALL_NS * 5 / 2;

    /** For a fault that the roll call misses: a listener's wait for its server, and its round trip to the standby. */
    public static final long LONGEST_DETOUR_NS = 390 * Timing.MS;

    /** On a steady link a late answer means a busy standby, which is not asked again sooner than this. */
    public static final long COVER_AGAIN_NS = 62_500_000;

    // When a listener that hears nothing looks for another server.

    public static final long SEARCH_WITHOUT_STANDBY_NS = 250 * Timing.MS;

    /** And a round trip, from when the spare was dialled. */
    public static final long SEARCH_DESPITE_STANDBY_NS = 200 * Timing.MS;

    /** A cell that answers but delivers nothing is left after this and up to a second more, which scatters its crowd. */
    public static final long LEAVE_CELL_AFTER_NS = 1500 * Timing.MS;

    // A join, at the client.

    /** How long a door is waited for before the next is asked too, and up to a quarter more. */
    public static final long DOOR_ROUND_NS = 130 * Timing.MS;

    /** How long a probe is repeated. Other servers are probed well before that. */
    public static final long OFFER_WAIT_NS = 350 * Timing.MS;

    /** Outlasts four hellos. If the client's address has changed since the offer, the server drops them all without a word. */
    public static final long FIRST_ANSWER_WAIT_NS = 640 * Timing.MS;

    /** A server that is working on a join says so whenever the hello is repeated. */
    public static final long ANSWER_WAIT_NS = 1200 * Timing.MS;

    /**
     * A server's retry delay speaks for that server alone. After this much of it the listener goes on to others, which may
     * have had seats all along.
     */
    public static final long LONGEST_REST_NS = 1500 * Timing.MS;

    // A join, at the server.

    /** A cell that cannot get the room refuses in time for the listener to try another. */
    public static final long FEED_WAIT_NS = Timing.SECOND;

    /** Outlasts the election of a directory's new leader, and leaves a refused client time to try another cell. */
    public static final long COMMIT_WAIT_NS = 3 * Timing.SECOND;

    /** How long a seat lasts with no first ping. In a rush many give up on a join, and audio to those only lengthens the rush. */
    public static final long FIRST_LEASE_NS = 2500 * Timing.MS;

    private Budgets() {}
}
