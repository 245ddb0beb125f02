/*
 * Taking a voice off a stage (docs/stage.md), for Spin: once that is answered, the voice is played nowhere, as a track or in a mix.
 * The voice that stays is never refused meanwhile, and a later holder is not played while either can be.
 *
 * One lane is enough, since the registry waits for each. Its voters are one number: the version that every new lease carries,
 * which handoff.pml proves of them. Any step may be put off for ever, which stands for pauses, cuts and loss.
 * The mixer may hold the voice's sound for any time and date its mix afresh. FAULT plants one of the mistakes below.
 */
#define NO_FAULT 0
#define FLOW_KEPT 1           /* a forwarder goes on after the hub has learnt of the change */
#define GRANT_KEPT 2          /* the stage keeps its grant, so a mix with the voice in it is still admitted */
#define TRACKS_NOT_COUNTED 3  /* the broker answers for the mix's last frame only */
#define FAST_FENCE 4          /* the last frame is not waited for, as in a fast room's hand-off */
#define ASKS_BEFORE_VOTERS 5  /* a lease is waited out from before the voters have the fence */
#define LEASE_NOT_AWAITED 6
#define FLOOR_PENDING 7       /* the floor waits for the barrier, which silences the voice that stays */
#define OLD_FENCE_OPENS 8     /* the stage's fence lets a later holder in when it passes */
#define NEVER_ANSWERED 9      /* no fault: it asserts that the call is never answered */
#define NEVER_SUCCEEDED 10    /* no fault: it asserts that the later holder is never played */

#define AGE 2
#define LEASE 2
#define NONE 9

/* Catalog versions. Each is also a fence. */
#define TAKEN_OFF 1
#define GRANTED 2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define TICK(t) t = (t > 0 && t != NONE -> t - 1 : t)
#define STAGE_GRANT (version == TAKEN_OFF && FAULT != GRANT_KEPT -> 1 : 0)
#define STAGE_ON_AIR (version < GRANTED && !(FAULT == FLOOR_PENDING && version == TAKEN_OFF))

byte committed, voters;
bit answered, succeeded;

/* For how long something of each voice can still be played. */
byte leaver, stayer;

/* The broker, and what its forwarder and its mixer hold. */
byte version, lease, admitted;
bit flow, restarted;
byte mixerHolds = NONE; /* the grant under which it was given the leaver's sound */

/* The registry, for each fence. */
byte silentIn[3] = NONE;
bit begun[3];

#define FENCE(f) \
  :: d_step { committed >= f && !begun[f] && (voters >= f || FAULT == ASKS_BEFORE_VOTERS) -> \
       begun[f] = 1; silentIn[f] = (FAULT == LEASE_NOT_AWAITED -> 0 : LEASE) + AGE } \
  :: d_step { begun[f] && version >= f -> \
       silentIn[f] = MIN(silentIn[f], (FAULT == FAST_FENCE && f == TAKEN_OFF -> 0 : admitted)) }

active proctype world() {
  do
  :: d_step { committed < GRANTED -> committed++ }
  :: d_step { voters < committed -> voters++ }
  :: d_step { version < committed -> version++; flow = flow && FAULT == FLOW_KEPT }
  :: d_step { version >= voters -> lease = LEASE }
  :: d_step { !restarted -> restarted = 1; lease = 0; flow = 0; admitted = AGE }

  /* The leaver's frame, through the hub or a flow. */
  :: d_step { lease > 0 && version == 0 ->
       leaver = AGE; mixerHolds = 0; flow = 1; admitted = (FAULT == TRACKS_NOT_COUNTED -> admitted : AGE) }
  :: d_step { lease > 0 && flow -> leaver = AGE; admitted = (FAULT == TRACKS_NOT_COUNTED -> admitted : AGE) }
  :: d_step { lease > 0 && STAGE_ON_AIR && mixerHolds == STAGE_GRANT -> leaver = AGE; admitted = AGE }

  :: d_step { lease > 0 && version < GRANTED ->
       assert(STAGE_ON_AIR); stayer = AGE; admitted = (FAULT == TRACKS_NOT_COUNTED -> admitted : AGE) }

  FENCE(TAKEN_OFF)
  FENCE(GRANTED)
  :: d_step { silentIn[TAKEN_OFF] == 0 ->
       answered = 1; succeeded = succeeded || (FAULT == OLD_FENCE_OPENS && committed == GRANTED) }
  :: d_step { silentIn[GRANTED] == 0 -> answered = 1; succeeded = 1 } /* it has overtaken the other */

  :: d_step { TICK(leaver); TICK(stayer); TICK(lease); TICK(admitted); TICK(silentIn[TAKEN_OFF]); TICK(silentIn[GRANTED]) }

  :: assert(!answered || (leaver == 0 && FAULT != NEVER_ANSWERED))
  :: assert(!succeeded || (stayer == 0 && FAULT != NEVER_SUCCEEDED))
  od
}
