/*
 * A hand-off whose wait is slow to reach the brokers, for Spin: each carries the holder past its promise, under leases that lack
 * the wait, and still nothing of the holder's can be played once the successor is.
 *
 * It begins with both brokers under notice. The leader's moving of deadlines, and how voters block a lease, are in handoff.pml.
 * Any step may be put off for ever. Brokers are alike, so only the first holds over, and either may start the successor.
 */
#define NO_FAULT 0
#define OPENS_UNTOLD 1         /* a broker starts the successor with no word on the other lane's holdovers */
#define OPENS_IN_OWN 2         /* or during its own */
#define TAKES_WHEN_SCHEDULED 3 /* it takes one though it has the wait */
#define TAKES_WHEN_FORGONE 4   /* or though it has said that it would not */
#define TAKES_TOO_SOON 5       /* or under an earlier lease than it has promised */
#define RUNS_FROM_ARRIVAL 6    /* a holdover runs from the lease's arrival, and not from the asking */
#define RESTART_FORGETS 7      /* a restarted broker takes the holdovers of its last run to be over */
#define PASSES_UNSETTLED 8     /* the registry ends the notice with no word on holdovers */
#define SETTLES_EARLY 9        /* a broker gives that word before it has the wait */
#define VOTERS_UNHEARD 10      /* the registry gives it before the lane's voters have the wait */
#define NEVER_FINISHES 11      /* no fault: it asserts that the successor is never played after a holdover */

#define AGE 3
#define LEAD 2
#define NONE 9

/* Catalog versions. */
#define NOTICE 0
#define SCHEDULED 1

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define TICK(t) t = (t > 0 && t != NONE -> t - 1 : t)

byte committed, playable;
bit succeeded, heldOver;

/* The broker that holds over. After a restart it no longer has the holder's turn. */
byte version, admitted, hold, deadline = NONE, holdsOverIn = NONE;
bit restarted, forgone, promised;

/* Its voters' version, what is left of a frame's life since its last request, and what became of that request. */
byte voters, asked;
bit granted, lateEnough;

/* The leader's wait, and what is known elsewhere: when the lane's holdovers end, and when all of its frames do. */
byte wait, settledIn = NONE, silentIn = NONE;

active proctype world() {
  do
  :: d_step { TICK(playable); TICK(wait); TICK(settledIn); TICK(silentIn);
       TICK(admitted); TICK(hold); TICK(deadline); TICK(asked); TICK(holdsOverIn) }
  :: d_step { !restarted && deadline > 0 ->
       admitted = MAX(admitted, MIN(AGE, deadline)); playable = MAX(playable, MIN(AGE, deadline)) }
  :: d_step { !promised -> promised = 1; deadline = admitted; wait = deadline; holdsOverIn = (restarted -> 0 : LEAD) }
  :: d_step { promised -> committed = SCHEDULED }
  :: d_step { version = committed }
  :: d_step { voters = committed }

  :: d_step { asked = AGE; granted = 0; lateEnough = holdsOverIn == 0 }
  :: d_step { voters <= version -> granted = 1 }
  :: d_step { !restarted && promised && granted && (lateEnough || FAULT == TAKES_TOO_SOON) &&
       (version == NOTICE || FAULT == TAKES_WHEN_SCHEDULED) && (!forgone || FAULT == TAKES_WHEN_FORGONE) ->
       asked = (FAULT == RUNS_FROM_ARRIVAL -> AGE : asked); granted = 0; heldOver = FAULT == NEVER_FINISHES;
       deadline = MAX(deadline, asked); hold = MAX(hold, asked) }
  :: d_step { !restarted -> restarted = 1; version = NOTICE; admitted = AGE; hold = (FAULT == RESTART_FORGETS -> 0 : AGE) }

  /* The broker's words, and the registry's for it. */
  :: d_step { forgone = 1; settledIn = MIN(settledIn, hold) }
  :: d_step { version == SCHEDULED || FAULT == SETTLES_EARLY ->
       settledIn = MIN(settledIn, hold); silentIn = (restarted -> silentIn : MIN(silentIn, deadline)) }
  :: d_step { committed == SCHEDULED && (voters == SCHEDULED || FAULT == VOTERS_UNHEARD) ->
       settledIn = MIN(settledIn, (holdsOverIn > 0 -> 0 : AGE)) }

  /* It starts the successor, or the other broker does, or the notice passes. */
  :: d_step { version == SCHEDULED && wait == 0 && (hold == 0 || FAULT == OPENS_IN_OWN) -> succeeded = 1 }
  :: d_step { committed == SCHEDULED && (silentIn == 0 || (wait == 0 && (settledIn == 0 || FAULT == OPENS_UNTOLD))) -> succeeded = 1 }
  :: d_step { committed == SCHEDULED && wait == 0 && (settledIn == 0 || FAULT == PASSES_UNSETTLED) -> succeeded = 1 }
  :: d_step { succeeded && (playable > 0 || heldOver) -> assert(false) }
  od
}
