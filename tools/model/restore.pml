/*
 * A restore of the registry, for Spin: once its barrier has passed, no frame of the replaced history is played, and the
 * replaced registry takes no write.
 *
 * The replaced history is as strong as it can be. Its voters renew any lease for ever, and its registry may come back and serve
 * its catalog to any broker. The backup names broker 0 alone, and the cluster file names all. Brokers crash and start at any
 * time, and any step may be put off for ever, which stands for every cut. Time passes in ticks, and a frame lives for LIFE.
 * FAULT plants one of the mistakes below; tools/model/run tries them all.
 */
#define NO_FAULT 0
#define ASKS_THE_BACKUPS_BROKERS 1 /* only the brokers that the records name are awaited */
#define MOST_BROKERS_SUFFICE 2     /* one may stay silent */
#define ANSWERS_UNSYNCED 3         /* a broker answers before its disk has the version */
#define LEASE_BELOW_DISK 4         /* one that has restarted takes a lease under an older catalog */
#define NO_QUIET_WAIT 5            /* frames that are on their way are not waited out */
#define WAIT_FROM_FIRST_ANSWER 6   /* or only those of the first broker to answer */
#define FENCED_STILL_RUNS 7        /* the operator's word is false, which shows that the rule rests on it */
#define WRITE_WITHOUT_BROKER 8     /* a registry takes writes on a cell's word */
#define WITNESS_FORGETS 9          /* a broker that has restarted vouches for any registry */
#define NEVER_PASSES 10            /* no fault: it asserts that the barrier never passes with a fenced broker */

#define BROKERS 3
#define ALL ((1 << BROKERS) - 1)
#define LIFE 2

/* Catalog versions. */
#define NONE 0
#define OLD 1
#define NEW 2

bit up[BROKERS] = 1;
bit fenced[BROKERS];
byte catalog[BROKERS] = OLD;
byte disk[BROKERS] = OLD; /* the highest version that is synced */
byte atStart[BROKERS];    /* what the disk said when the broker started */
byte answers;             /* on their way to the restored registry */
byte awaited = ALL;
byte playable;            /* ticks for which a frame of the replaced history can still be played */
byte waited;              /* ticks that this leader has counted */
bit passed;

#define BIT(b) (1 << b)
#define NOBODY_AWAITED (awaited == 0 || (FAULT == MOST_BROKERS_SUFFICE && (awaited & (awaited - 1)) == 0))
#define COUNTS (NOBODY_AWAITED || (FAULT == WAIT_FROM_FIRST_ANSWER && awaited != ALL))

#define BROKER(b) \
  :: d_step { up[b] -> up[b] = 0; catalog[b] = NONE } \
  :: d_step { !up[b] && !fenced[b] -> up[b] = 1; atStart[b] = disk[b] } \
  :: d_step { up[b] && catalog[b] == NONE -> catalog[b] = OLD } \
  :: d_step { up[b] -> catalog[b] = NEW } \
  :: d_step { up[b] && catalog[b] > disk[b] -> disk[b] = catalog[b] } \
  :: d_step { catalog[b] == NEW && (disk[b] == NEW || FAULT == ANSWERS_UNSYNCED) -> answers = answers | BIT(b) } \
  :: d_step { answers & BIT(b) -> answers = answers & ~BIT(b); awaited = awaited & ~BIT(b) } \
  :: d_step { !up[b] || FAULT == FENCED_STILL_RUNS -> fenced[b] = 1; awaited = awaited & ~BIT(b) } \
  :: d_step { catalog[b] == OLD && (atStart[b] <= OLD || FAULT == LEASE_BELOW_DISK) -> playable = LIFE } \
  :: d_step { up[b] && catalog[b] <= OLD && (disk[b] <= OLD || FAULT == WITNESS_FORGETS) -> assert(!passed) }

active proctype world() {
  if :: FAULT == ASKS_THE_BACKUPS_BROKERS -> awaited = BIT(0) :: else fi;
  do
  BROKER(0) BROKER(1) BROKER(2)
  :: d_step { playable = (playable > 0 -> playable - 1 : 0); waited = (COUNTS && waited < LIFE -> waited + 1 : waited) }
  :: waited = 0 /* a new leader */
  :: d_step { NOBODY_AWAITED && (waited == LIFE || FAULT == NO_QUIET_WAIT) -> passed = 1; assert(FAULT != NEVER_PASSES || !fenced[0]) }
  :: d_step { playable > 0 -> assert(!passed) }
  :: d_step { FAULT == WRITE_WITHOUT_BROKER -> assert(!passed) }
  od
}
