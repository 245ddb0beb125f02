/*
 * The barrier's limit, for Spin: whichever fences are open, the leader runs one that can pass.
 *
 * The limit is one here. It only puts steps off, which the other models allow, so it cannot have a fenced frame played.
 * FAULT plants one of the mistakes below; tools/model/run tries them all.
 */
#define NO_FAULT 0
#define NOTICES_QUEUE 1   /* a notice takes a turn, though it may wait for a slot's later fence */
#define OVERTAKEN_QUEUE 2 /* so does a fence that passes only with a later one of its room */
#define NEWEST_FIRST 3    /* the turn goes to a room that waits for an ended room of its name */

#define FENCES 5
#define PASSED 0
#define SLOT 1
#define PLAIN 2
#define NOTICE 3

/* In the order of their versions. A room's id is its name, plus 2 for each room of that name before it. */
byte kind[FENCES], room[FENCES], count;
byte ended[2];
byte i, j, turn;
bit overtaken[FENCES], waits[FENCES], passes[FENCES];

#define IS_ROOMS(f) (kind[f] >= PLAIN)
#define IS_UNDER_NOTICE(f) (kind[f] == NOTICE && !overtaken[f])
#define QUEUES(f) \
  (IS_ROOMS(f) && (!IS_UNDER_NOTICE(f) || FAULT == NOTICES_QUEUE) && (!overtaken[f] || FAULT == OVERTAKEN_QUEUE))

/* Under NOTICES_QUEUE a slot's fence queues too, as when the limit counted every fence. */
#define TAKES_TURN(f) (QUEUES(f) || (FAULT == NOTICES_QUEUE && kind[f] == SLOT))

inline look() {
  turn = FENCES;
  for (i : 0 .. FENCES - 1) {
    overtaken[i] = 0; waits[i] = 0;
    for (j : 0 .. FENCES - 1) {
      overtaken[i] = overtaken[i] || (IS_ROOMS(i) && IS_ROOMS(j) && j > i && room[j] == room[i]);
      waits[i] = waits[i] || (kind[i] == NOTICE && kind[j] == SLOT) ||
        (IS_ROOMS(i) && IS_ROOMS(j) && room[j] < room[i] && room[j] % 2 == room[i] % 2)
    }
    turn = (TAKES_TURN(i) && (turn == FENCES || FAULT == NEWEST_FIRST) -> i : turn)
  }
  j = 0;
  for (i : 0 .. FENCES - 1) {
    passes[i] = kind[i] != PASSED && !overtaken[i] && !waits[i] && (!TAKES_TURN(i) || turn == i);
    j = j | (kind[i] != PASSED) | passes[i] << 1
  }
  assert(j != 1)
}

#define RAISE(what, name, ends) \
  :: d_step { count < FENCES -> \
       kind[count] = what; room[count] = name + 2 * ended[name]; ended[name] = ended[name] + ends; count++; look() }

#define PASS(f) \
  :: d_step { passes[f] -> \
       for (i : 0 .. f) { kind[i] = (i == f || (IS_ROOMS(i) && IS_ROOMS(f) && room[i] == room[f]) -> PASSED : kind[i]) } \
       look() }

active proctype world() {
end:
  do
  RAISE(SLOT, 0, 0)
  RAISE(PLAIN, 0, 0) RAISE(PLAIN, 0, 1) RAISE(NOTICE, 0, 0)
  RAISE(PLAIN, 1, 0) RAISE(PLAIN, 1, 1) RAISE(NOTICE, 1, 0)
  PASS(0) PASS(1) PASS(2) PASS(3) PASS(4)
  od
}
