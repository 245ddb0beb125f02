/*
 * A hand-off whose wait the registry is slow to commit, for Spin: the two brokers let each other carry the holder past their
 * promises, and still nothing of the holder's can be played once the successor is.
 *
 * It begins with both brokers under notice. The leader's moving of deadlines, and leases, are in handoff.pml.
 * Any step may be put off for ever. Brokers are alike, so it is the second that restarts or loses its slot.
 */
#define NO_FAULT 0
#define GRANTOR_OPENS 1         /* a broker starts the successor during a holdover that it has granted */
#define ASKER_OPENS 2           /* or during its own */
#define GRANTS_WHEN_SCHEDULED 3 /* it grants one though it has the wait */
#define TAKES_WHEN_SCHEDULED 4  /* or takes one */
#define RUNS_FROM_ARRIVAL 5     /* a holdover runs from the answer, and not from the asking */
#define RESTART_FORGETS 6       /* a restarted broker takes the holdovers of its last run to be over */
#define PASSES_UNSETTLED 7      /* the registry ends the notice without a broker's word on holdovers */
#define SETTLES_EARLY 8         /* a broker gives that word before it has the wait */
#define SLOT_IGNORES 9          /* a slot's barrier does not wait for a holdover that its broker has granted */
#define NEVER_FINISHES 10       /* no fault: it asserts that the successor is never played after a holdover */

#define AGE 2
#define NONE 9

/* Catalog versions. */
#define NOTICE 0
#define SCHEDULED 1

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define TICK(t) t = (t > 0 && t != NONE -> t - 1 : t)

byte committed, playable;
bit succeeded, heldOver, restarted, deposed, replaced;

/* The brokers. One that has restarted no longer has the holder's turn. */
byte version[2], admitted[2], hold[2], deadline[2] = NONE;
#define HAS_TURN(i) (i == 0 || !restarted)
#define CARRIES(i) (HAS_TURN(i) && (i == 0 || !deposed))

/* What is left of each one's last request, and whether the other has granted it. */
byte asked[2];
bit granted[2];

/* The leader. Brokers count the wait from no earlier than it does. */
bit promised[2];
byte wait, settledIn = NONE;

#define BROKER(i) \
  :: d_step { CARRIES(i) && deadline[i] > 0 -> \
       admitted[i] = MAX(admitted[i], MIN(AGE, deadline[i])); playable = MAX(playable, MIN(AGE, deadline[i])) } \
  :: d_step { !promised[i] -> promised[i] = 1; deadline[i] = admitted[i]; wait = MAX(wait, deadline[i]) } \
  :: d_step { version[i] < committed -> version[i]++ } \
  :: d_step { CARRIES(i) && promised[i] && version[i] == NOTICE -> asked[i] = AGE; granted[i] = 0 } \
  :: d_step { CARRIES(i) && asked[1 - i] > 0 && (version[i] == NOTICE || FAULT == GRANTS_WHEN_SCHEDULED) -> \
       granted[1 - i] = 1; hold[i] = (FAULT == GRANTOR_OPENS -> hold[i] : AGE) } \
  :: d_step { CARRIES(i) && granted[i] && (version[i] == NOTICE || FAULT == TAKES_WHEN_SCHEDULED) -> \
       asked[i] = (FAULT == RUNS_FROM_ARRIVAL -> AGE : asked[i]); granted[i] = 0; heldOver = FAULT == NEVER_FINISHES; \
       deadline[i] = MAX(deadline[i], asked[i]); hold[i] = (FAULT == ASKER_OPENS -> hold[i] : MAX(hold[i], asked[i])) } \
  :: d_step { version[i] == SCHEDULED && wait == 0 && hold[i] == 0 -> succeeded = 1 } \
  :: d_step { committed == SCHEDULED && (version[i] == SCHEDULED || FAULT == SETTLES_EARLY) -> \
       settledIn = MIN(settledIn, hold[i]) }

#define TICK_BROKER(i) TICK(admitted[i]); TICK(hold[i]); TICK(deadline[i]); TICK(asked[i])

active proctype world() {
  do
  :: d_step { TICK(playable); TICK(wait); TICK(settledIn); TICK_BROKER(0); TICK_BROKER(1) }
  BROKER(0) BROKER(1)
  :: d_step { promised[0] && (promised[1] || replaced) -> committed = SCHEDULED }

  :: d_step { !restarted -> restarted = 1; version[1] = NOTICE; admitted[1] = AGE; hold[1] = (FAULT == RESTART_FORGETS -> 0 : AGE) }
  :: d_step { deposed = 1 }
  :: d_step { deposed && admitted[1] == 0 && (hold[1] == 0 || FAULT == SLOT_IGNORES) -> replaced = 1 }

  /* The notice passes, or the slot's next broker starts the successor. */
  :: d_step { committed == SCHEDULED && wait == 0 && (settledIn == 0 || replaced || FAULT == PASSES_UNSETTLED) -> succeeded = 1 }
  :: d_step { succeeded && (playable > 0 || heldOver) -> assert(false) }
  od
}
