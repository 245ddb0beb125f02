# What proves that a recording is whole

**The problem.** `whole` went by spans of time. Brokers gave accounts of when they had aired nothing else, and dates decided which frames were from before the start or after the stop. Each fix brought the next. At the end a file could lose speech if the clocks were set back, a whole file could lack its first second or last words that reached one broker, and a stage's file lacked whatever its live mixer had.

## The design

| Part | Rule |
|---|---|
| Which frames belong | A broker flags each frame with its recording's id, from when it hears of the start until it hears of the stop. Both calls are answered only once the brokers have heard. A frame belongs if either broker flagged it |
| The first second | Recorders subscribe a moment after the start, so a broker sends its first second again |
| What must be there | Twice a second a broker reports the runs of sequence numbers that it has aired between two *points*. A point is a numbered report in one broker's log, or a version of the catalog. Pings add the numbers that a source has sent |
| The verdict | Whole, if the reports lead from the start to the stop in both lanes, and the file has all their runs. Times only say where a gap lies |
| A lost broker | A witness reports from its last report to the next known point: either all of the lane's bridges, with what they passed on, or the other broker, once it has heard from each speaker since |
| A broker that is told to stop | It ends its log, so an upgrade needs no witness |
| A stage | Its tracks are recorded, each like a lone holder, and are mixed when the file is made |

## Options

| Option | Why, or why not |
|---|---|
| One live lane is proof (0.4.0) | Files that lacked 47 and 519 heard frames were called whole |
| Accounts of spans of time (0.5.0) | [28 of 60 seeds failed](../bugs/storage/not-whole-after-one-fault.md) with margins, and 4 of 100 with accounts. It has the faults above |
| Brokers' numbers alone, and a turn that ends as a broker dies is unconfirmed | By far the least code. But any lost broker would spoil a file, which 0.5.0 called whole. Not built |
| Only one kind of witness | Bridges fail when a host of three dies. The other broker fails while the holder is away. `WholeAfterOneFaultTest` and the fuzzer have both cases |
| Cut at the first broker's stop | Built. A broker behind a slow link heard of the stop before it got the words that came before it, and four heard frames were cut from a whole file. Recorders now keep unflagged frames, and use those that a report names |
| Record the live mix, and have mixers say which frames they used | Honest, but a mixer begins with two blocks of silence under each grant and never mixes a room's last frames, so hardly a stage would be whole. Not built |
| Mix with libopus | Quicker, but [a speaker's packet can crash it](../bugs/speakers/a-sound-that-ends-a-broker.md), and the recorder has other rooms |

## Numbers

| Measured | Before | After |
|---|---|---|
| `drill fuzz --recordings`: shows with one fault that list a gap where no listener lacked anything | 3 of 600 | 11 of 2,400. In five a host died with the live source, as before. Six lack frames that were numbered or aired, and not heard |
| Those and 1,600 shows with 2 to 5 faults: whole files that lack a heard frame | Not run | None. Two stages were reported, whose numbers were unbroken: the judge had gone by the live mix's dates |
| A voice's longest absence from the file when the live mixer is killed, on real processes | About 240 ms, called whole | 0 ms, while listeners missed 213 ms |
| Making an hour of a stage's file, from 5 minutes on two busy cores | No encoding | 1 minute for three voices, and 3 for twelve |
| A checker of clients' records, on real processes with four cores 99% busy | One whole file lacked a frame | All 30 files of lone speakers were whole, and lacked none. The stage's lacked 9 frames that nobody heard: see below |

## Wrong guesses

- That it would delete 900 lines. The witnesses and the stage's mix take more than the accounts did. What went is each margin of time between a fault and a verdict but the witnesses' own.
- That a witness should supply all that it refused after a turn. In a hand-off the last of those lay on top of the next speaker's first words, though the barrier had kept them from being played.
- That a source's numbers need no date. With the ping's time in its place, a hole looked 30 ms longer than the backup that had filled it.
- That a number in a ping has been sent to this broker. With many speakers a frame waits for the next datagram, and is never aired if the room ends then. That probably spoiled 2 of 500 files in one run of `bench recording`.
- That a refused frame ends a turn. When a stage overtook a grant, a voice that stayed lost one frame at both brokers. Only real processes showed it.

## What it costs

- If a stop is logged and cannot reach the brokers, the recording runs on until it does, and the call is not answered meanwhile. Cutting by its date was the loss of data.
- Every bridge of a lane gets each recorded room's reports, about 100 bytes a second, whether or not its cell has the room.
- An app of 0.5.0 does not say what it has sent. While it is silent, the other broker cannot be a witness.

## What it does not prove

- If a broker and a bridge are lost together, a second source of the holder that reached only that broker is unknown to all who are left. Only a write to another host before each take could show it.
- A backup is taken to say what the source that it stands in for says. The file has each moment once, so one's frames excuse the other's.
