/*
 * The barrier of docs/fencing.md, for Spin: once the successor is played, nothing of the holder's can be.
 *
 * One lane is enough. The other can only make the registry wait longer or move this lane's deadline, so here the registry
 * moves it whenever it likes, and the successor is played at the first moment that this lane allows.
 * Any step may be put off for ever, which stands for pauses, cuts and loss. Timers count down on a common tick.
 * With three CELLS, LEAD may name one as a lone cell's bridge, and the others are then its seconds.
 * To stay small enough, deadlines move only with under three CELLS, and two LEADERS are tried with none. A run has one PART.
 * FAULT plants one of the mistakes below; tools/model/run tries them all.
 */
#define NO_FAULT 0
#define ASKS_BEFORE_CELLS 1      /* the broker's word is taken before the cells have the fence */
#define ONE_CELL_FEWER 2         /* the cells that have it do not block every majority */
#define RESTARTED_BRIDGE_VOTES 3 /* before it has caught up */
#define LEASE_WITHOUT_VERSION 4  /* a lease counts before the broker has the fences that it names */
#define LEASE_NOT_AWAITED 5
#define NOTICE_WAITED_OUT 6      /* a lease is waited out for a notice, which stops no broker */
#define FULL_LIFE 7              /* frames before the deadline keep their 400 ms */
#define TURN_WITHOUT_LEASE 8     /* a restarted broker lets the holder talk on */
#define RESTART_FORGETS_FRAMES 9 /* it takes its last run's frames to have expired */
#define MOVE_NOT_AWAITED 10      /* the registry moves a deadline and counts on the old one */
#define MOVE_FROM_ARRIVAL 11     /* a moved deadline runs from when the message arrives */
#define ANY_LEADER_MOVES 12      /* a deadline that two leaders count on */
#define REPORT_LASTS 13          /* the registry counts a report of a bridge's last run for ever */
#define CATCHES_UP_EARLY 14      /* a restarted bridge takes a broker's word too soon */
#define VOUCHES_WITHOUT_LEASE 15 /* or that of a broker with no lease */
#define OLD_PROMISE_COUNTS 16    /* a promise is counted after its notice was given again */
#define SECONDS_GRANT 17         /* a lease without their bridge */
#define NEVER_FINISHES 18        /* no fault: it asserts that the successor is never played after a moved deadline */

#define BARRIER 0
#define CATCH_UP 1 /* a restarted bridge may catch up from the broker; the one fence is plain */
#define RENEWAL 2  /* the notice is taken back and given again, and there is no plain fence */

#define AGE 2
#define LIFE 1
#define LEASE 2
#define FOR 3
#define NONE 9
#define MAJORITY (CELLS / 2 + 1)
#define BLOCKING (CELLS - MAJORITY + 1 - (FAULT == ONE_CELL_FEWER))

/* Catalog versions. A plain fence is a revocation, or the deposing of this broker. */
#define NOTICE 1
#define PLAIN (PART == BARRIER -> 2 : (PART == CATCH_UP -> 1 : NONE))
#define TAKEN_BACK 2
#define RENEWED 3
#define IS_NOTICE(v) (v > 0 && v != PLAIN && v != TAKEN_BACK)

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define TICK(t) t = (t > 0 && t != NONE -> t - 1 : t)
#define REACHED(v) ((told[0] >= v) + (told[1] >= v) + (told[2] >= v) + (told[3] >= v))
#ifdef LEAD
#define BLOCKS(v) (told[LEAD] >= v || REACHED(v) >= 2)
#define DECIDES (votes >> LEAD & 1 || FAULT == SECONDS_GRANT)
#else
#define BLOCKS(v) (CELLS == 0 || REACHED(v) >= BLOCKING)
#define DECIDES 1
#endif
#define BLOCKED(v) (committed >= v && (PART == CATCH_UP -> blocked : BLOCKS(v)))
#define MAY_ASK(v) (committed >= v && (BLOCKED(v) || FAULT == ASKS_BEFORE_CELLS))

byte committed;
byte playable; /* for how long something of the holder's can still be played */
bit succeeded, wasMoved;

/* The cells: what each voting bridge has, what it has told the registry, and whether it may vote. */
byte has[4], told[4];
bit mute[4];
bit blocked;      /* what the registry has once concluded from reports of about the same time */
byte sinceRestart; /* the first bridge's, as far as it matters */
bit bridgeRestarted, brokerRestarted; /* once each; cells are alike, so it is the first whose bridge does */

/* The broker. */
byte version, lease, asking, votes, votedVersion;
byte admitted; /* what it knows of playable */
bit talksOn;
byte deadline = NONE, promisedTo = NONE;

/* The leaders, of which one may be stale, and the messages on their way from and to each. */
byte silentIn[2] = NONE, left[2] = NONE, untilByClock[2], moveTo[2];
byte asked[2]; /* about which notice */
byte plainIn = NONE;

#define LATEST (PART == RENEWAL && committed == RENEWED -> RENEWED : NOTICE)
#define COVERS(l) (talksOn && version == asked[l])

#define CELL(i) \
  :: d_step { i < CELLS && has[i] < committed -> has[i]++; told[i] = MAX(told[i], has[i]) } \
  :: d_step { i < CELLS && mute[i] && has[i] == committed -> mute[i] = 0 } \
  :: d_step { i < CELLS && asking > 0 && !mute[i] && !(votes >> i & 1) -> \
       votes = votes | 1 << i; votedVersion = MAX(votedVersion, has[i]) } \
  :: d_step { i == 0 && CELLS > 0 && !bridgeRestarted -> \
       bridgeRestarted = 1; has[i] = 0; mute[i] = FAULT != RESTARTED_BRIDGE_VOTES }

#define LEADER(l) \
  :: d_step { l < LEADERS && PART != CATCH_UP && asked[l] == 0 && MAY_ASK(LATEST) -> asked[l] = LATEST } \
  :: d_step { PART == RENEWAL && asked[l] == NOTICE && committed == RENEWED -> \
       asked[l] = 0; silentIn[l] = NONE; left[l] = NONE; untilByClock[l] = 0; moveTo[l] = 0 } \
  /* Close reaches the broker, which answers. */ \
  :: d_step { asked[l] > 0 && version >= asked[l] -> \
       if \
       :: version > asked[l] && PART == RENEWAL -> skip \
       :: COVERS(l) && deadline == NONE -> deadline = admitted; promisedTo = l \
       :: COVERS(l) && deadline != NONE && (promisedTo == l || FAULT == ANY_LEADER_MOVES) -> \
            deadline = MAX(deadline, moveTo[l]) \
       :: else -> promisedTo = NONE \
       fi; \
       left[l] = MAX(admitted, (COVERS(l) -> deadline : 0)); untilByClock[l] = (CELLS < 3 -> FOR : 0) } \
  /* Promise reaches the leader, which counts from now. It may move the deadline. */ \
  :: d_step { left[l] != NONE && silentIn[l] == NONE -> silentIn[l] = left[l]; left[l] = NONE; untilByClock[l] = 0 } \
  :: d_step { CELLS < 3 && left[l] != NONE && silentIn[l] != NONE && !succeeded -> \
       moveTo[l] = untilByClock[l]; left[l] = NONE; untilByClock[l] = 0; wasMoved = FAULT == NEVER_FINISHES; \
       silentIn[l] = (FAULT == MOVE_NOT_AWAITED -> silentIn[l] : FOR) } \
  /* The log takes a leader's word only for the notice that it has. After that, it gives none again. */ \
  :: d_step { silentIn[l] == 0 && (asked[l] == LATEST || FAULT == OLD_PROMISE_COUNTS) -> succeeded = 1 }

#define TICK_LEADER(l) \
  TICK(silentIn[l]); TICK(untilByClock[l]); \
  moveTo[l] = (moveTo[l] > 0 && FAULT != MOVE_FROM_ARRIVAL -> moveTo[l] - 1 : moveTo[l])

active proctype world() {
  do
  :: d_step { TICK(playable); TICK(admitted); TICK(lease); TICK(asking); TICK(deadline); TICK(plainIn);
       TICK_LEADER(0); TICK_LEADER(1);
       sinceRestart = (PART == CATCH_UP && bridgeRestarted -> MIN(sinceRestart + 1, LIFE + LEASE) : 0);
       told[0] = (sinceRestart >= LIFE && FAULT != REPORT_LASTS -> has[0] : told[0]);
       if :: asking == 0 -> votes = 0; votedVersion = 0 :: else fi }
  :: d_step { committed < (PART == RENEWAL -> (succeeded -> 0 : RENEWED) : (LEADERS == 1 -> PLAIN : NOTICE)) ->
       committed = (PART == RENEWAL && committed == NOTICE -> RENEWED : committed + 1) }

  /* A restarted bridge catches up with a broker that has a lease. */
  :: d_step { PART == CATCH_UP && committed > 0 && BLOCKS(PLAIN) -> blocked = 1 }
  :: d_step { PART == CATCH_UP && mute[0] && has[0] >= version && (lease > 0 || FAULT == VOUCHES_WITHOUT_LEASE) &&
       (sinceRestart == LIFE + LEASE || (FAULT == CATCHES_UP_EARLY && sinceRestart >= LIFE)) -> mute[0] = 0 }

  /* Leases, from the cells and from the registry's log. */
  :: d_step { CELLS > 0 -> asking = LEASE; votes = 0; votedVersion = 0 }
  :: d_step { (votes & 1) + (votes >> 1 & 1) + (votes >> 2 & 1) + (votes >> 3 & 1) >= MAJORITY && DECIDES &&
       (version >= votedVersion || FAULT == LEASE_WITHOUT_VERSION) -> lease = MAX(lease, asking) }
  :: d_step { version == committed -> lease = LEASE }

  :: d_step { version < committed -> version++;
       talksOn = IS_NOTICE(version) && (lease > 0 || FAULT == TURN_WITHOUT_LEASE); deadline = NONE; promisedTo = NONE }
  :: d_step { lease > 0 && (version == 0 || (PART == RENEWAL && version == TAKEN_BACK) || (talksOn && deadline > 0)) ->
       admitted = MAX(admitted, (FAULT == FULL_LIFE -> AGE : MIN(AGE, deadline))); playable = MAX(playable, admitted) }
  :: d_step { !brokerRestarted -> brokerRestarted = 1;
       version = 0; lease = 0; asking = 0; votes = 0; votedVersion = 0; talksOn = 0; deadline = NONE; promisedTo = NONE;
       admitted = (FAULT == RESTART_FORGETS_FRAMES -> 0 : AGE) }

  /* A plain fence: the broker confirms it, or its lease is waited out. */
  :: d_step { MAY_ASK(PLAIN) && version == PLAIN -> plainIn = MIN(plainIn, admitted) }
  :: d_step { BLOCKED((FAULT == NOTICE_WAITED_OUT -> NOTICE : PLAIN)) ->
       plainIn = MIN(plainIn, (FAULT == LEASE_NOT_AWAITED -> AGE : LEASE + AGE)) }
  :: d_step { plainIn == 0 -> succeeded = 1 }

  CELL(0) CELL(1) CELL(2) CELL(3)
  LEADER(0) LEADER(1)

  :: d_step { succeeded && (playable > 0 || (wasMoved && committed == NOTICE)) -> assert(false) }
  od
}
