# A phone on a train once heard nothing for 8 s (open)

**Found by** a model-run test in the simulation, with round trips of 90 to 260 ms, bursts of loss and stalls. An app that had frozen for 7.5 s also needed 2 s more. Neither seed was kept.

**Not reproduced.** These runs came after the [fixes for standbys](old-hello-dates-a-standby.md), so they do not show whether those cured it.

| Runs | Worst, beyond the link's own time |
|---|---|
| `phones-in-tunnels` with those round trips, 150 phones for 60 s, 24 seeds | 704 ms, or 1.2 s with a new address |
| `frozen-applications`, 40 seeds | Within its limits |
| 720 phones, each through up to four freezes, outages, stalls and new addresses in a row | Under 2 s |

At 80f5efb4, one listener in seed 8 of `phones-in-tunnels` waited through 5 s of speech and never heard any. It was the only one in 150 seeds, and has not been traced.

**A lead, mended.** In a jam, `Search` pauses for 6 to 12 s while its own server still answers, and did not cut that short if the server then died. It does now. Of ten such listeners with no standby, five heard within 6 s before, and all do now (`WayBackTest.aListenerThatRestsInAJam…`). Whether that was this phone's silence is not known. [Frames that are too late](late-frames-pass-for-listening.md) would explain it too.

**Standbys' share.** On such links standbys still send about 4.2% of the audio. No fix was tried; [spare.md](../../decisions/spare.md#cheaper-false-alarms) has the earlier attempts.

**Test.** None for the silence. `KnownGapsTest.standbysSendLittleToPhonesOnATrain` is expected to fail.
