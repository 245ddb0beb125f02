# A check seemed to hear 20 ms of a stage twice (the checker's mistake)

**Found by** a model-written checker of clients' records, on real processes, in four seeds of 150 s on 23b7913e.

**How it showed.** It reported that five listeners heard 20 ms again, in the fault that cuts the live mixer's host from what it receives.

**Cause.** The checker's, as its own record shows. Each voice is a tone that steps up by 50 Hz every 100 ms, and it reports a frame in which a tone steps down while the mix's date goes back.

- All five reports are of one frame. It came 7 s after the change of mixer and 4 s after the cut had healed, amid unbroken numbers of one mixer.
- The date went back by 20 ms, as it does when a mixer has concealed 40 ms of a late voice, and then plays that voice's frames.
- The tone that stepped down was another voice's, and had left that step 80 ms earlier. In the same frame of a monitor's mix, which has twice the bit rate, it steps up.
- The checker misreads a tone in that way in 63 of that listener's 7,562 frames. This was the only one that met a date going back.

**Fix.** None is needed, so there is no cost and no test.

## The same check's other reports

| Report | Whose |
|---|---|
| Five listeners in a room for four, for 0.1 s | The product's: [a returning ticket is heard before the ruling](../joins/returning-ticket-hears-a-moment.md) |
| Three packets after a recording's stop, and a file whose speech is 127 ms early | The product's: [a recorder's clock is late by its way](../storage/recorder-told-the-time-late.md) |
| One packet after another recording's stop | It was captured 9 ms after the call was sent and 550 ms before the answer, so it may be in the file. `stopped_at_ms` was 47 ms early, since the registry's clock is late in the same way |
| A recording lacks four frames that it does not admit | The checker's. They were spoken after `stopped_at_ms`, while the room's end was on its way, and the file calls all of its time unwatched |

Its slow answers, gaps, lost frames, late cuts and files that admit a loss came on starved cores, and were not traced.
