# A deposed broker carries its lane through the barrier

Figures are from the simulation: the longest gap, in ms, when the other lane's bridge or broker is killed at any of five moments of a planned move.

## The problem

A move cut the old broker at once. Its successor was named 420 ms later, and only then did the speaker begin to dial it. Losing the other lane in that time broke the 500 ms.

## Options

| Option | Why, or why not |
|---|---|
| Fence for each listener, by sequence, with no wait | It weakens the promise that a fenced broker is played nowhere after its successor |
| Call the move off when the other lane fails | It needs detection and a commit within the gap. Not built |
| Let the old broker go on, with frames that expire when its earlier ones do | Chosen. The barrier waits for that moment anyway, so it is unchanged, and the rule needs no message |

The last had been rejected before, because short-lived frames would win the race at a voice server and then expire on the way to far listeners. That is true, so a voice server now holds them back while
the other lane brings anything (`DeposedLane`).

## What each step gained

Each cell gives a near listener, and then one 100 ms away. The columns are the round trip from everything else to the moving lane's brokers.

| Step | 0 ms | 80 ms | 150 ms |
|---|---|---|---|
| Before | 560 / 560 | 840 / 840 | 1,110 / 1,110 |
| The old broker goes on, and the successor is named 200 ms before the barrier passes | 340 / 340 | 360 / 480 | 720 / 790 |
| It is named 50 to 100 ms after the deposal, and its first frame waits for no hole | 320 / 320 | 420 / 420 | 530 / 530 |
| It is named at once, and the speaker sends to both for 400 ms | 200 / 340 | 340 / 440 | 430 / 530 |

We guessed that a dial takes two round trips. It takes three, so no moment for leaving the old broker suited both near and far lanes. Sending to both removed that choice.

A listener 200 ms away has 420 ms in the second column and 650 in the third, which is still over the limit. Little of the deposed broker's reaches it, and the barrier's round trip comes on top.

## Why connecting first would not help

The gap is a loop of messages, since nobody trusts another's clock. For the listener 200 ms away and the lane 150 ms away:

| Part | ms |
|---|---|
| The listener stops early by its way up, and hears the successor late by its way down | 200 |
| The same for the hop between the bridge and the brokers | 150 |
| The deposed broker's word goes to the registry, and the barrier's end comes back | 150 |
| The barrier's margin, the listener's, and a frame | 60 |

That is 560 ms before any [leeway](leeway.md), which is up to 75 ms here. We took parts of the delay out of the simulated network, to see the most that a fix for each could gain:

| Made instant | Worst of four moments |
|---|---|
| Nothing | 650 ms |
| The speaker's dial to the successor, as if it had connected before the deposal | 650 ms |
| Every trip to and from the registry, as if the brokers told each other | 590 ms |
| Both | 530 ms |

So the dial is hidden behind the barrier, and both changes together still miss 500 ms. Neither was built.

## A mistake on the way

Slots used to stand vacant for a moment after their barrier, and a waiting hand-off finished in that moment. With a nominee there is none. The hand-off saw a broker that had come too late for its notice, and gave notice again. If that
broker was the faulty one once more, this never ended. The other lane now gets 0.6 s to promise first, and the broker that was just deposed is the last choice.

## Checks

`tools/model/slot.pml` has 9,087 states and no fenced frame, and finds its four planted faults. `PlannedMoveTest` sweeps the moments.
