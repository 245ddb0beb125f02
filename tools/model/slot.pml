/*
 * The move of a slot, for Spin: once the next broker is played, nothing of the deposed one's can be.
 *
 * The deposed broker goes on forwarding, and its successor is named before the barrier has passed. How voters come to
 * block a lease is in handoff.pml; here that is one step. Any step may be put off for ever.
 */
#define NO_FAULT 0
#define FULL_LIFE 1              /* a deposed broker's last frames keep their 400 ms */
#define LIFE_FROM_DEPOSAL 2      /* they live for 400 ms from when it hears, whatever it has forwarded */
#define NOMINEE_FORWARDS 3       /* before the barrier has passed */
#define RESTART_FORGETS_FRAMES 4 /* a restarted broker takes its last run's frames to have expired */
#define NEVER_FINISHES 5         /* no fault: it asserts that no successor follows a broker that went on */

#define AGE 3
#define LEASE 3
#define NONE 9

/* Catalog versions. */
#define HELD 0
#define DEPOSED 1
#define NOMINATED 2
#define PASSED 3

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define TICK(t) t = (t > 0 && t != NONE -> t - 1 : t)

byte committed, playable;
bit blocked, succeeded, wentOn, restarted;
byte version, lease, admitted, tenure; /* the deposed broker's; tenure is what is left of its last frame in this slot */
byte answer = NONE, silentIn = NONE;   /* its confirmation on the way, and the leader's count */

active proctype world() {
  do
  :: d_step { TICK(playable); TICK(lease); TICK(admitted); TICK(tenure); TICK(silentIn) }
  :: d_step { committed < NOMINATED || (committed == NOMINATED && silentIn == 0) -> committed++ }
  :: d_step { committed >= DEPOSED -> blocked = 1; silentIn = MIN(silentIn, LEASE + AGE) }

  :: d_step { !blocked || version >= DEPOSED -> lease = LEASE }
  :: d_step { version < committed -> version++; tenure = (FAULT == LIFE_FROM_DEPOSAL && version == DEPOSED -> AGE : tenure) }
  :: d_step { lease > 0 && version == HELD -> tenure = AGE; admitted = AGE; playable = AGE }
  :: d_step { lease > 0 && version != HELD && version != PASSED && tenure > 0 -> wentOn = 1;
       admitted = MAX(admitted, (FAULT == FULL_LIFE -> AGE : tenure));
       playable = MAX(playable, (FAULT == FULL_LIFE -> AGE : tenure)) }
  :: d_step { !restarted -> restarted = 1; version = 0; lease = 0; tenure = 0;
       admitted = (FAULT == RESTART_FORGETS_FRAMES -> 0 : AGE) }

  :: d_step { blocked && version >= DEPOSED -> answer = admitted }
  :: d_step { answer != NONE -> silentIn = MIN(silentIn, answer) }

  :: d_step { committed >= (FAULT == NOMINEE_FORWARDS -> NOMINATED : PASSED) -> succeeded = 1 }
  :: d_step { succeeded && (playable > 0 || (FAULT == NEVER_FINISHES && wentOn)) -> assert(false) }
  od
}
