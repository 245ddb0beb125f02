# Browser tests fail on a starved host (open)

**Found by** a full run of CI on 213388ca, on a machine whose host withheld up to a third of its cores' time. The browser suite took 18 minutes, and one start of a cluster over a minute.

| Test | How it failed | Cause |
|---|---|---|
| A stage that follows a cue | The first status of the stage had nobody talking | By reading: it gave a cue of 5 s and then set the stage by two commands, each with a JVM to start. Once the cue has passed, the holder is rightly not talking |
| ffmpeg's speech through a hand-off | The RTP sequence had steps of 1,024 and 2 | Not found. A stall makes a standby take over, which the test allows only as a leap of over 1,024 |
| A listener and a speaker outlive their tokens, on WebSocket | No speech was recognised in 20 s, before any fault | Not found. Its tokens last 10 s, and it compares sound that a starved browser chops up |

In further runs, meant to show their causes, none of the three failed.

A second full run, on 7fb1ff15, took as long. Two other tests failed in it, and neither was traced: in one no member of the registry answered a command, and the page behind nginx showed no level for 20 s.

**What failed.** The first test was made to call by HTTP. It passed twice, but in that second run the call for the stage got 503 `barrier_pending`, which a command would have retried. Whether the host or the cue held it up is not known. The change was undone.

**Fix.** None.

**Cost.** None in the product.
