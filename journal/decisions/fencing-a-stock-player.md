# Fencing a player that has no clock

A cell of 51,000 mixed clients [failed](../measurements/failed/mixed-cell.json.gz) with two fenced frames: a WHEP player played the last speaker 7.6 ms after another had first played the next.
A stock player cannot drop a frame by its age, so for it the promise holds where audio leaves the server. Was that a real overlap? The run cannot say, because both the server and the judge were wrong.

## The server

A hand-off ends the last speaker's frames at a deadline, and starts the next 20 ms after it. The server stops 25 ms before it.

| Where a frame waits | Was its age checked afterwards? |
|---|---|
| For its packet to fill, and for its cohort's turn | Yes, for each player |
| In a batch of up to 64, for the system call | No. That takes under a millisecond, unless the thread stops |
| In a sender thread's ring, or for room in it | **No.** The 25 ms were what a full ring takes on a core of its own. On a busy machine it has no bound |

So a sender thread that was 45 ms behind could send the last speaker after the next had started elsewhere. In the simulation, with 150 ms, it does (`WhepFailoverTest`, and the mutant `whep-queue`).

| Option | Verdict |
|---|---|
| A longer margin | Any figure can be exceeded, and each millisecond is added to every hand-off's silence |
| Send a speaker's last frames from the voice thread | They would overtake those in the ring, and the 400 ms limit has the same hole |
| The kernel's `SO_TXTIME` | It would close the last gap too, but needs the `etf` queueing discipline on the operator's interface |
| **The deadline travels with the datagram** | Chosen. The sender thread reads the clock once for each batch |

What is left is a thread that stops between that reading and the end of its system call.

## The judge

It took half of the modelled round trip off the time of play. That left the link's jitter (up to 25 ms) and the clients' lag (65 ms in that second) on the server's account. It also erred the other way,
since it dated the successor's first frame too late. And within one thread it went by the order of plays and took nothing off, which is the only way to a count of 2 for one hand-off.

| Option | Verdict |
|---|---|
| Have the server stamp its packets | The judge would take the relay's word, and would not see the wait that had just been found |
| Capture packets on the server's host | Exact, but it needs root, and a log that ties each packet to a grant |
| **The kernel's time of arrival on the listener's host** | Chosen. It is never before the packet left, and has neither the link model nor the lag in it |

The real network's delay still counts against the last speaker. It also delays the successor's first stamp, which would hide an overlap of that size, but that stamp is the earliest among thousands of players.

## Two more runs

In the first, one host of listeners was starved: a thread with top priority woke 32 ms late in its median second, against 9 to 12 on three others. The kernel stamped its packets over 400 ms after capture, from several servers, while no other host had a late frame.
One of its players had the last speaker 4.6 ms *before* the next, which the clocks' error of 10 ms turns into a fenced frame. So the new rule does count a slow network against the relay, and that run failed.

For the second, 65 machines each hashed and slept on every core for 10 s. Three were plainly slow, and those and four more were left out. The scenario, its seed and its limits were the same. It passed, with clocks known to 12 ms.
Sender threads dropped 758 packets at their deadline. A packet that passes the first check with a millisecond to spare is dropped there too, so that count does not show an overlap that was prevented.

WHEP players still miss 3 frames in 100,000 outside faults, where the other kinds miss none. The worst were on one server. I did not find the cause.
