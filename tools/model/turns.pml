/*
 * Two hand-offs in a row, for Spin: a second grant comes while the speaker of the first waits for their turn.
 * Once one of the three speakers is played, nothing of an earlier one's can be.
 *
 * It takes from handoff.pml that a promise is asked for only once every new lease carries its notice, and has one lane too.
 * A message arrives at once, later, again or never; one that tells of a wait is shortest when it arrives at once.
 * The first notice may have a cue. A broker reads that by its wall clock, so here it may lie ahead at any moment, or not.
 * A run is one leader's barrier for one notice. With LEADERS 2 there is no second grant, and both run the first notice.
 * FAULT plants one of the mistakes below; tools/model/run tries them all.
 */
#define NO_FAULT 0
#define OPENS_AT_NOTICE 1        /* the second notice takes the speaker in between to be on air */
#define CLOSES_ONLY_OPEN_TURNS 2 /* a turn that has yet to open gets no deadline */
#define PROMISES_LAST_TURN 3     /* the promise leaves out the first holder's deadline */
#define ANY_RUN_MOVES 4          /* the second notice's run moves the first holder's deadline too */
#define LEVEL_FROM_ARRIVAL 5     /* the earlier deadline, moved up to the later, runs from when the message arrives */
#define MOVES_AFTER_THE_WAIT 6   /* a deadline is still moved on when the wait has been worked out */
#define RENEWS_TOO_SOON 7        /* the second notice is given again before the first has passed */
#define WAIT_IS_FORGOTTEN 8      /* a notice that is overtaken passes at once */
#define TURN_OUTLIVES_RESTART 9  /* a broker with no lease at the second notice keeps the turn in between */
#define COUNTS_DOWN_TOO_SOON 10  /* a broker is told the wait before the other lane's promise is in it */
#define CUE_MOVES_A_PROMISE 11   /* a deadline follows the cue after it has been promised */
#define NEVER_IN_BETWEEN 12      /* no fault: it asserts that the speaker in between is never heard under a moved deadline */

#define AGE 2
#define FOR 3
#define NONE 9

/* Catalog versions. The last two come together, or not at all. */
#define FIRST 1
#define SCHEDULED 2
#define SECOND 3
#define TAKEN_BACK 4
#define RENEWED 5

#define HOLDER 0
#define BETWEEN 1
#define NOTICE_OF(r) (r == 0 || LEADERS == 2 -> FIRST : (r == 1 -> SECOND : RENEWED))

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define TICK(t) t = (t > 0 && t != NONE -> t - 1 : t)

byte committed, bound;    /* every new lease carries the bound */
byte loggedWait;          /* the first notice's, as it stands in the log */
byte passesIn = NONE;     /* until a leader may pass the first notice */
byte playable[2];         /* for how long something of each speaker's can still be played */
byte playableElsewhere;   /* the same for the holder in the other lane */
byte betweenIn = NONE, lastIn = NONE; /* until the other lane may start each successor */
bit betweenPlayed, restarted, cueIsAhead;

/* The broker, and its two turns. A turn with fence 0 does not exist, and one with NONE is under no notice. */
byte version, admitted;
bit lease;
byte fence[2], deadline[2] = NONE, promisedTo[2] = NONE;
byte opensIn, countdown = NONE;

/* The runs. A wait is fixed once it covers both lanes. */
byte silentIn[3] = NONE, moveTo[3];
bit fixed[3];

#define FORGET(t) fence[t] = 0; deadline[t] = NONE; promisedTo[t] = NONE
#define FORGET_TURNS FORGET(HOLDER); FORGET(BETWEEN); opensIn = 0; countdown = NONE
#define MAY_ASK(r) (r < (LEADERS == 2 -> 2 : 3) && bound >= NOTICE_OF(r))
#define IS_CLOSED(t, r) (fence[t] > 0 && fence[t] <= NOTICE_OF(r))

#define FIRST_DEADLINE(r) (cueIsAhead && NOTICE_OF(r) == FIRST -> FOR : admitted)
#define CLOSE(t, r) \
  if \
  :: IS_CLOSED(t, r) && !(FAULT == CLOSES_ONLY_OPEN_TURNS && t == BETWEEN && opensIn > 0) -> \
       promisedTo[t] = (deadline[t] == NONE || promisedTo[t] == r || FAULT == ANY_RUN_MOVES -> r : NONE); \
       deadline[t] = (deadline[t] == NONE || (FAULT == CUE_MOVES_A_PROMISE && cueIsAhead) -> FIRST_DEADLINE(r) : deadline[t]); \
       deadline[t] = (promisedTo[t] == r -> MAX(deadline[t], moveTo[r]) : deadline[t]) \
  :: else \
  fi
#define LEFT(t, r) (IS_CLOSED(t, r) && deadline[t] != NONE -> deadline[t] : 0)
#define PROMISE(r) MAX(admitted, MAX((FAULT == PROMISES_LAST_TURN && r > 0 -> 0 : LEFT(HOLDER, r)), LEFT(BETWEEN, r)))

/* The other lane's promise has this much left. The earlier deadline is then moved up to the later. */
#define FIX(r, other) \
  :: d_step { silentIn[r] != NONE && !fixed[r] -> \
       fixed[r] = 1; silentIn[r] = MAX(silentIn[r], other); moveTo[r] = silentIn[r]; \
       playableElsewhere = (NOTICE_OF(r) == FIRST && !fixed[1 - r % 2] -> other : playableElsewhere); \
       silentIn[r] = (NOTICE_OF(r) == FIRST -> MAX(silentIn[r], playableElsewhere) : silentIn[r]) }

#define RUN(r) \
  :: d_step { MAY_ASK(r) && version >= NOTICE_OF(r) -> CLOSE(HOLDER, r); CLOSE(BETWEEN, r) } \
  :: d_step { MAY_ASK(r) && version >= NOTICE_OF(r) && silentIn[r] == NONE -> \
       CLOSE(HOLDER, r); CLOSE(BETWEEN, r); silentIn[r] = PROMISE(r) } \
  :: d_step { silentIn[r] != NONE && (!fixed[r] || FAULT == MOVES_AFTER_THE_WAIT) -> silentIn[r] = FOR; moveTo[r] = FOR } \
  FIX(r, 0) FIX(r, 1) FIX(r, 2) FIX(r, FOR) \
  :: d_step { NOTICE_OF(r) == FIRST && fence[HOLDER] == FIRST && (fixed[r] || FAULT == COUNTS_DOWN_TOO_SOON) -> \
       countdown = MIN(countdown, silentIn[r]) } \
  /* The log takes a wait only for the notice that it has. */ \
  :: d_step { fixed[r] && committed == FIRST -> \
       committed = SCHEDULED; loggedWait = silentIn[r]; betweenIn = loggedWait; passesIn = loggedWait } \
  :: d_step { fixed[r] && committed == NOTICE_OF(r) && committed > FIRST && lastIn == NONE -> lastIn = silentIn[r] }

#define TICK_RUN(r) \
  TICK(silentIn[r]); \
  moveTo[r] = (moveTo[r] > 0 && !(FAULT == LEVEL_FROM_ARRIVAL && fixed[r]) -> moveTo[r] - 1 : moveTo[r])

#define ADMIT(t, life) admitted = MAX(admitted, life); playable[t] = MAX(playable[t], life)

/* A copy of the catalog skips entries, so it ends every turn. */
#define COPY(v) \
  :: d_step { version < v && v <= committed && v != TAKEN_BACK -> \
       version = v; FORGET_TURNS; \
       if :: v == SCHEDULED -> fence[BETWEEN] = NONE; opensIn = loggedWait :: else fi }

active proctype world() {
  do
  :: d_step { TICK(playable[HOLDER]); TICK(playable[BETWEEN]); TICK(playableElsewhere); TICK(admitted);
       TICK(passesIn); TICK(betweenIn); TICK(lastIn); TICK(opensIn); TICK(countdown);
       TICK(deadline[HOLDER]); TICK(deadline[BETWEEN]); TICK_RUN(0); TICK_RUN(1); TICK_RUN(2) }

  :: d_step { committed == 0 || (committed == SCHEDULED && LEADERS == 1) -> committed++ }
  :: d_step { committed == SECOND && lastIn == NONE && (passesIn == 0 || FAULT == RENEWS_TOO_SOON) -> committed = RENEWED }
  :: d_step { FAULT == WAIT_IS_FORGOTTEN && committed == SECOND -> passesIn = 0 }
  :: d_step { bound < committed -> bound = committed }
  :: d_step { lease = version >= bound }
  :: d_step { lease = 0 }
  :: d_step { cueIsAhead = !cueIsAhead }

  :: d_step { version < committed -> version++;
       if
       :: version == FIRST && lease -> fence[HOLDER] = FIRST
       :: version == SCHEDULED -> fence[BETWEEN] = NONE; opensIn = MIN(loggedWait, countdown); countdown = NONE
       :: version == SECOND && (lease || FAULT == TURN_OUTLIVES_RESTART) ->
            fence[BETWEEN] = MIN(fence[BETWEEN], SECOND); opensIn = (FAULT == OPENS_AT_NOTICE -> 0 : opensIn)
       :: version == RENEWED && lease -> fence[BETWEEN] = RENEWED
       :: else -> FORGET_TURNS
       fi }
  COPY(FIRST) COPY(SCHEDULED) COPY(SECOND) COPY(RENEWED)
  :: d_step { !restarted -> restarted = 1; version = 0; lease = 0; admitted = AGE; FORGET_TURNS }

  :: d_step { lease && (version == 0 || (fence[HOLDER] > 0 && deadline[HOLDER] > 0)) ->
       ADMIT(HOLDER, MIN(AGE, deadline[HOLDER])) }
  :: d_step { lease && (version == TAKEN_BACK || (fence[BETWEEN] > 0 && opensIn == 0 && deadline[BETWEEN] > 0)) ->
       ADMIT(BETWEEN, MIN(AGE, deadline[BETWEEN])); betweenPlayed = 1;
       assert(FAULT != NEVER_IN_BETWEEN || version != SECOND || deadline[BETWEEN] != FOR) }

  RUN(0) RUN(1) RUN(2)

  :: d_step { (betweenPlayed || betweenIn == 0) && playable[HOLDER] + playableElsewhere > 0 -> assert(false) }
  :: d_step { lastIn == 0 && playable[HOLDER] + playable[BETWEEN] > 0 -> assert(false) }
  od
}
