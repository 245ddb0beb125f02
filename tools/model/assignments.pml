/*
 * A cell's directory, for Spin: while a server holds an acknowledged join, a committed assignment covers it.
 *
 * It has one seat, whose listener leaves and comes back under a higher generation, and two leaders in turn. Each leader keeps
 * the claims in memory, and forgets an assignment that nobody claims. A deposed leader's entries may commit or be lost.
 * Time is left out: a leader may forget as soon as the log has moved on, but only while it has every server's report.
 * FAULT plants one of the mistakes below; tools/model/run tries them all.
 */
#define NO_FAULT 0
#define BARE_ASSIGNMENTS 1  /* a join is committed first and claimed later, so its assignment looks unclaimed */
#define TRUSTS_THE_DOOMED 2 /* a rejoin counts on an assignment that is on its way to being forgotten */
#define ANSWERS_UNCOMMITTED 3
#define FORGETS_UNREPORTED 4 /* a new leader forgets before the servers have reported their claims */
#define ERA_SKIPS_THE_LOG 5  /* it begins before all that its predecessor committed has been applied */
#define SWEEPS_WITHOUT_THE_LOG 6 /* the time for which an assignment is kept passes while the log stands still */

#define IS_BARE (FAULT == BARE_ASSIGNMENTS)
#define GENERATIONS 5
#define LAST_OF_DEVICE(g) (g == 0 -> 0 : (g + 1) / 2 * 2) /* each device has two */

mtype = { ASSIGN, FORGET, BEGIN_ERA };

/* Entries that are not yet applied: what, the generation, and the era that waits for it. */
chan log = [4] of { mtype, byte, byte };
byte assigned;

/* The leader's memory. */
byte era = 1, claim;
bit hasBegun = 1, hasReport = 1, isDoomed;

/* The server: the generation that it claims, whether it has acknowledged that, and its lease. */
byte joining, latest, lease = 1;
bit isAcknowledged;

/* Its last report, and the last answer. Both may wait for ever, and are repeated. */
byte report, reportLease, answer;

mtype kind;
byte generation, author;

#define IS_DURABLE(g) (g <= LAST_OF_DEVICE(assigned) && (!isDoomed || FAULT == TRUSTS_THE_DOOMED))

/* A bare assignment is claimed long before it could be forgotten, but until then it does not hold a Forget off. */
#define HAS_WAITED \
  (IS_BARE -> joining == 0 || assigned < joining : !(log??[ASSIGN, _, _]) || FAULT == SWEEPS_WITHOUT_THE_LOG)

active proctype world() {
  do
  /* The server */
  :: d_step { joining == 0 && latest < GENERATIONS -> latest++; joining = latest }
  :: d_step { joining != 0 -> joining = 0; isAcknowledged = 0 }
  :: d_step { hasBegun && lease != era -> lease = era; answer = 0 }
  :: d_step { !IS_BARE || isAcknowledged || joining == 0 -> report = joining; reportLease = lease }
  :: d_step { IS_BARE && joining != 0 && !isAcknowledged && hasBegun && nfull(log) -> log!ASSIGN, joining, era }
  :: d_step { joining != 0 && answer == joining -> isAcknowledged = 1 }

  /* The leader */
  :: d_step { hasBegun && reportLease == era && nfull(log) ->
       claim = report; hasReport = 1;
       if
       :: report == 0 -> skip
       :: report != 0 && (IS_DURABLE(report) || FAULT == ANSWERS_UNCOMMITTED) -> answer = report
       :: else -> log!ASSIGN, report, era
       fi }
  :: d_step { hasBegun && (hasReport || FAULT == FORGETS_UNREPORTED) && claim == 0 && assigned != 0 && nfull(log) &&
              HAS_WAITED ->
       isDoomed = 1; log!FORGET, 0, era }
  :: d_step { era == 1 && nfull(log) ->
       era = 2; claim = 0; hasReport = 0; isDoomed = 0; hasBegun = (FAULT == ERA_SKIPS_THE_LOG); log!BEGIN_ERA, 0, era }

  /* The log */
  :: d_step { nempty(log) && era == 2 && log?[_, _, 1] -> log?_, _, _ }
  :: d_step { nempty(log) ->
       log?kind, generation, author;
       if
       :: kind == ASSIGN ->
          assigned = (generation > assigned -> generation : assigned);
          if
          :: author == era -> answer = generation; isDoomed = 0
          :: else -> skip
          fi
       :: kind == FORGET -> assigned = 0
       :: kind == BEGIN_ERA -> hasBegun = 1
       fi;
       kind = 0; generation = 0; author = 0 }

  :: assert(!isAcknowledged || joining <= LAST_OF_DEVICE(assigned))
  od
}
