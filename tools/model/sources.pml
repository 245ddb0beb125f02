/*
 * Two sources of one speaker at two brokers, for Spin. If either source reaches a working broker in time, the listener hears
 * within a few rounds of the last fault. The brokers do not outbid each other without end, even if a listener lies.
 *
 * A round has every ping once, in any order, and then a frame in each lane. A fault may come between any two of those.
 * Sources do not defer here, so the brokers disagree more often than they really do.
 */
#define NO_FAULT 0
#define SERVERS_KEEP_QUIET 1   /* a server does not complain of its own mark */
#define LISTENERS_KEEP_QUIET 2 /* nor of a listener's */
#define TAKES_ITS_WORD 3       /* a source that pings keeps the air, though its audio is late or missing */
#define NUMBERS_WHEN_CUT_OFF 4 /* a broker replaces a silent source under the lease that it already had */
#define ALWAYS_COMPLAINS 5     /* a server complains while the source that set its mark still plays */
#define BELIEVES_ANYTHING 6    /* a broker heeds every complaint */

#define FAULTS 3
#define ROUNDS 3
#define MOVES 2
#define CREDITS 3
#define HIGHEST 60
#define NONE 2

/* A source's link to a broker. */
#define CUT 0
#define LATE 1
#define WELL 2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define LINK(s, b) link[2 * (s) + (b)]
#define ABOVE(n, b) ((n) + 1 + ((n) + 1 + (b)) % 2) /* one lane's bases are even, and the other's odd */
#define FRAME(b) (up[b] && live[b] != NONE && LINK(live[b], b) == WELL -> shown[live[b]] : 0)
#define ALONE(b) (!up[1 - (b)] || live[1 - (b)] != live[b] || LINK(live[b], 1 - (b)) == CUT)
#define WORKS(b) (up[b] && !cutOff[b] && (LINK(0, b) == WELL || LINK(1, b) == WELL))
#define GETS(v, b) ((v) == (b) || !(cutOff[0] || cutOff[1]))

/* Host n has source n, broker n and voice server n. */
byte link[4] = WELL, shown[2], live[2], base[2], mark[2], credit[4] = CREDITS;
bit up[2] = 1, cutOff[2];
byte heard, faults, moves, silent, pinged;
bit at, canComplain, lies;
byte s, b, v, top, passed; /* only within a step */

inline ping(source, broker) {
  s = source; b = broker;
  pinged = pinged | 1 << 2 * s + b;
  if
  :: up[b] && LINK(s, b) != CUT ->
     if
     :: live[b] == s -> base[b] = MAX(base[b], shown[s]); shown[s] = base[b]
     :: else ->
        top = (FAULT == TAKES_ITS_WORD -> WELL : LINK(s, b));
        v = (FAULT == TAKES_ITS_WORD && LINK(live[b], b) == LATE -> WELL : LINK(live[b], b));
        if
        :: top >= v && shown[s] > base[b] -> live[b] = s; base[b] = shown[s]
        :: top > v && shown[s] <= base[b] && (!cutOff[b] || FAULT == NUMBERS_WHEN_CUT_OFF) ->
           live[b] = s; base[b] = ABOVE(base[b], b); shown[s] = base[b]
        :: else
        fi
     fi
  :: else
  fi;
  s = 0; b = 0; v = 0; top = 0
}

inline complain(server, stuck, ofListener) {
  for (b : 0 .. 1) {
    if
    :: up[b] && GETS(server, b) && stuck > base[b] &&
       (FAULT == BELIEVES_ANYTHING || (ALONE(b) && (credit[2 * b + ofListener] > 0 || FAULT == ALWAYS_COMPLAINS))) ->
       credit[2 * b + ofListener] = MAX(credit[2 * b + ofListener], 1) - 1;
       base[b] = ABOVE(stuck, b)
    :: else
    fi
  }
}

inline frames() {
  silent = (up[at] && ((WORKS(0) && GETS(at, 0)) || (WORKS(1) && GETS(at, 1))) -> silent + 1 : 0);
  for (v : 0 .. 1) {
    top = MAX((GETS(v, 0) -> FRAME(0) : 0), (GETS(v, 1) -> FRAME(1) : 0));
    passed = up[v] && top != 0 && top >= mark[v];
    mark[v] = (passed -> top : mark[v]);
    if
    :: up[v] && top != 0 && (!passed || FAULT == ALWAYS_COMPLAINS) && FAULT != SERVERS_KEEP_QUIET -> complain(v, mark[v], 0)
    :: else
    fi;
    if
    :: passed && at == v && top >= heard -> heard = top; silent = 0
    :: passed && at == v && top < heard && canComplain && FAULT != LISTENERS_KEEP_QUIET -> complain(v, heard, 1)
    :: else
    fi
  };
  b = 0; v = 0; top = 0; passed = 0; pinged = 0
}

inline strike() { faults++; silent = 0 }

inline harm(n) {
  if
  :: d_step { strike(); LINK(0, n) = CUT }
  :: d_step { strike(); LINK(1, n) = CUT }
  :: d_step { !cutOff[0] && !cutOff[1] -> strike(); LINK(0, n) = WELL; LINK(1, n) = WELL }
  :: d_step { strike(); LINK(n, 1 - n) = MIN(LINK(n, 1 - n), LATE) }
  :: d_step { strike(); LINK(n, 0) = MIN(LINK(n, 0), LATE); LINK(n, 1) = MIN(LINK(n, 1), LATE) }
  :: d_step { strike(); LINK(0, 1) = CUT; LINK(1, 0) = CUT }
  :: d_step { strike(); LINK(0, 1) = CUT; LINK(1, 0) = CUT; cutOff[n] = 1 }
  :: d_step { strike(); LINK(n, 0) = CUT; LINK(n, 1) = CUT; up[n] = 0 }
  fi
}

active proctype world() {
  d_step { shown[0] = 2; base[0] = 2; base[1] = 2 };
  if
  :: at = 0
  :: at = 1
  fi;
  /* A listener who cannot complain, such as a browser, is promised less. A liar is promised nothing, and meets one fault. */
  if
  :: canComplain = 1
  :: lies = 1; faults = FAULTS - 1
  :: skip
  fi;
  do
  :: d_step { !(pinged & 1) -> ping(0, 0) }
  :: d_step { !(pinged & 2) -> ping(0, 1) }
  :: d_step { !(pinged & 4) -> ping(1, 0) }
  :: d_step { !(pinged & 8) -> ping(1, 1) }
  :: d_step { pinged == 15 -> frames() }
  :: atomic { faults < FAULTS -> harm(0) }
  :: atomic { faults < FAULTS -> harm(1) }
  /* Such a listener may change servers only after a single fault, and then no other comes. */
  :: d_step { moves < MOVES && up[1 - at] && (canComplain || (faults <= 1 && !lies)) -> moves++; at = 1 - at; silent = 0;
       faults = (canComplain -> faults : FAULTS) }
  :: d_step { lies -> top = MAX(base[0], base[1]) + 1; complain(at, top, 1); b = 0; top = 0; silent = 0 }
  :: d_step { silent > ROUNDS || MAX(base[0], base[1]) > HIGHEST || shown[0] == shown[1] -> assert(false) }
  od
}
