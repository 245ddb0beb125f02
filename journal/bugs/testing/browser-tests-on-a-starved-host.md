# Three browser tests failed on a starved host

**Found by** a full run of CI on 213388ca, on a machine whose host withheld up to a third of its cores' time. The browser suite took 18 minutes, and one start of a cluster over a minute.

| Test | How it failed | Cause |
|---|---|---|
| A stage that follows a cue | The first status of the stage had nobody talking | By reading: it gave a cue of 5 s and then set the stage by two commands, each with a JVM to start. Once the cue has passed, the holder is rightly not talking |
| ffmpeg's speech through a hand-off | The RTP sequence had steps of 1,024 and 2 | Not found. A stall makes a standby take over, which the test allows only as a leap of over 1,024 |
| A listener and a speaker outlive their tokens, on WebSocket | No speech was recognised in 20 s, before any fault | Not found. Its tokens last 10 s, and it compares sound that a starved browser chops up |

**Fix.** The first test makes both calls by HTTP, as its neighbours do. Its assertions are the same. The other two are unchanged. In further runs, meant to show their causes, they did not fail.

**Cost.** None in the product.
