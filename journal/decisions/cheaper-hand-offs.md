# Cheaper hand-offs, and refusals that cost the leader nothing

## The problem

5,000 hand-offs a second held in one run of three, and three times that load cut the rate to 70%. By thread, the leader was 90% busy, and the brokers took 8.6 cores where their audio explained 2.
[The runs](../measurements/finals-night.md#hand-offs) are listed apart. The changes were timed only in two groups, so each one's gain below is its share of a profile.

| Change | Share before it |
|---|---|
| A broker scanned all rooms under notice whenever one turn began. It now keeps a queue of openings | 47% of a simulated broker, at about 1,250 hand-offs a second |
| Each member looked again at every speaker whom a broker named or the sweep passed. It now looks only at news | 24 to 31% of a member's thread in starved real runs, and 56% with 50,000 simulated rooms |
| Every role packed a room, and searched two sorted tables, three times a hand-off. The last 8,192 changed floors now stay unpacked | 8% of a member, and 5% of a broker |
| The list of voters was built anew for each report | 7% of a simulated member |
| The barrier's agenda was a tree of tasks, and its steps used streams | Part of the barrier's 23% of the leader |
| The registry sealed the catalog's datagrams in Java. It now uses BoringSSL | Not measured |
| Both speakers were told of a notice that changed nothing yet | 8 of about 28 datagrams a hand-off |
| A speaker whose handshake had waited in a queue took its broker for far, and asked for a signed time each second | By reading; not measured |

My wrong guess was that one thing filled the leader's thread. After the first group it was still 87% busy at 5,000 a second. Its profile is flat.
After the second group its peak rose from 5,542 to 7,392 a second, and it completed 93% of that when offered 20,000.
Real runs on four shared cores were of little use, since the compilers never finished.

## Overload

Each refused call was posted to a member's thread, offered to the leader, queued and refused. `Throttle` now refuses most of them on the API's threads.

| Option | Verdict |
|---|---|
| Refuse a room for a second after the leader has | It leaves the leader idle if callers keep trying the same rooms. Not built |
| [Begin more calls in a long turn](registry-overload-turns.patch) | The thread was 95% busy at its peak, so this could only move the queue to where the final waits too. Still not timed |
| **Limit the rooms that a member has waiting, by the leader's refusals** | Chosen. Real processes complete 93% of their peak under overload, where they completed 58% |

## A directory that is behind

[Three earlier tries](registry-overload.md#faults-during-a-flood) had the members guess whether a directory was far or behind. It now says so itself, when a question has waited 50 ms in its socket.
Members then rest for 100 ms, and forget what they took for distance. After a pause in a flood of readers, the final's hand-offs take under 400 ms, where they took up to 3.2 s. That is simulated.
The cost is that a cell which lies in this way can have everybody's reads of pages refused, as a very slow one already could.

## Holders' mail at a broker

These changes moved the timing of `BrokerThreadsTest.aHolderWhoStartsToTalk...`, which then lost two frames after its 500 ms. A holder's frames shared a mailbox with idle speakers' pings, and a fifth of both were dropped.
Holders now have a mailbox of their own.
