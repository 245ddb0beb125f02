/*
 * A voter that restarts with the registry down, for Spin: once a lane counts as blocked, no new lease in it lacks the fence.
 *
 * It has both lanes, one fence, and in each lane a broker that lacks it. A and B name the kinds of their voters.
 * Time is only an order here, since handoff.pml checks the waits: a voter's last run's report lapses, then every vote that
 * was in force runs out, and only then does the new run ask. Any step may be put off for ever.
 * FAULT plants one of the mistakes below; tools/model/run tries them all.
 */
#define NO_FAULT 0
#define ONE_LANE_BLOCKS 1     /* some of a lane's voters block it without the other lane's */
#define LANES_COUNT_APART 2   /* the two lanes' reports need not be of the same time */
#define NO_OWN_VOTE 3         /* the other lane's word is enough to catch up by */
#define OTHER_LANE_UNLEASED 4 /* its broker needs no lease to give it */
#define SPARE_VOUCHES 5       /* nor a slot */
#define ASKS_TOO_SOON 6       /* votes from before the report lapsed still count */
#define NEVER_REJOINS 7       /* no fault: it asserts that no voter catches up in a lane without a lease */

#define PAIR 0     /* two cells */
#define SECONDED 1 /* a lone cell's bridge, and its two seconds */
#define TRIO 2     /* three cells, whose lane can have a lease without any one of them */

#define KIND(l) (l == 0 -> A : B)
#define ALL(l) (KIND(l) == PAIR -> 3 : 7)
#define OF(l, set) (set >> 3 * l & 7)
#define TWO_OF(s) (s == 3 || s >= 5)
#define GRANT(l, set) \
  (KIND(l) == PAIR -> OF(l, set) == 3 : (TWO_OF(OF(l, set)) && (KIND(l) == TRIO || OF(l, set) & 1)))
#define BLOCK(l) (!GRANT(l, (ALL(l) << 3 * l & ~told)))

/* Sets of voters, three bits for each lane. Only votes without the fence are of any use to a broker that lacks it. */
byte has, told, mute, votes;
byte lapsing;  /* restarted, with a report of the last run that may count */
byte oldVotes; /* in force when the last such report lapsed */
bit blocked[2], onceBlocked[2];
bit vacant; /* lane B's broker was deposed before the fence, so only a spare can lack it */

#define BIT(v) (1 << v)
#define LANE(v) (v / 3)
#define OTHER(v) (1 - v / 3)
#define EXISTS(v) (v % 3 < 2 || KIND(LANE(v)) != PAIR)
#define MAY_ASK(v) (mute & ~lapsing & BIT(v) && (oldVotes == 0 || FAULT == ASKS_TOO_SOON))
#define VOUCHES(l) ((GRANT(l, votes) || FAULT == OTHER_LANE_UNLEASED) && (l == 0 || !vacant || FAULT == SPARE_VOUCHES))

#define VOTER(v) \
  :: d_step { EXISTS(v) -> has = has | BIT(v); told = told | BIT(v); mute = mute & ~BIT(v); lapsing = lapsing & ~BIT(v) } \
  :: d_step { EXISTS(v) && !((has | mute) & BIT(v)) -> votes = votes | BIT(v); oldVotes = oldVotes & ~BIT(v) } \
  :: d_step { EXISTS(v) -> has = has & ~BIT(v); mute = mute | BIT(v); lapsing = lapsing | BIT(v) } \
  :: d_step { lapsing & BIT(v) -> lapsing = lapsing & ~BIT(v); told = told & ~BIT(v); oldVotes = votes } \
  :: d_step { MAY_ASK(v) && GRANT(LANE(v), votes) -> mute = mute & ~BIT(v) } \
  :: d_step { MAY_ASK(v) && KIND(LANE(v)) != TRIO && VOUCHES(OTHER(v)) && (OF(LANE(v), votes) || FAULT == NO_OWN_VOTE) -> \
       mute = mute & ~BIT(v); assert(FAULT != NEVER_REJOINS || GRANT(LANE(v), votes)) }

#define COUNT(l, other) \
  :: d_step { BLOCK(l) && FAULT == LANES_COUNT_APART -> onceBlocked[l] = 1 } \
  :: d_step { BLOCK(l) && (KIND(l) == TRIO || OF(l, told) == ALL(l) || FAULT == ONE_LANE_BLOCKS) -> blocked[l] = 1 } \
  :: d_step { BLOCK(l) && (BLOCK(other) || blocked[other] || onceBlocked[other] || (other == 1 && vacant)) -> blocked[l] = 1 } \
  :: d_step { blocked[l] && GRANT(l, (ALL(l) << 3 * l & ~has & ~mute)) -> assert(false) }

active proctype world() {
  if :: vacant = 1 :: skip fi;
  do
  VOTER(0) VOTER(1) VOTER(2) VOTER(3) VOTER(4) VOTER(5)
  :: d_step { votes = votes & ~oldVotes; oldVotes = 0 }
  COUNT(0, 1) COUNT(1, 0)
  od
}
