# A browser that heard two servers played a twin's packets twice

**How it showed.** [RTP twins](../../decisions/rtp-twins.md) that reach different brokers are numbered apart. A server that had missed the first run of some packets took the second run for new,
so a listener that had the first from its other server heard them twice. Only the SDK had a filter of its own.

**Cause.** The filter knew a repeat by its bytes, so only whoever had seen a packet could drop it. A WHEP standby also gave a packet of the second run a new RTP timestamp, which hid the repeat from the player.

**Fix.** Declared twins put their timeline in a range of its own, from 2^41 µs. On it the rule is order: nothing is played at or before the last place played (`TwinProgress`).

| Who | What it does now |
|---|---|
| A voice server | It drops the second run up to the last packet that it played, whether or not it saw the earlier ones. That covers the traced case for every client, those of 0.3.0 too |
| A WHEP player's two servers | Their marks carry the progress. A packet that both send, because a mark was lost, has one RTP timestamp, as in any other takeover |
| The browser client on WebSocket | It asks for each twin's frame to carry its place, and applies the rule itself. Other frames are no longer than before |

**Options.**

- The order rule for every source needs no marked range. But a main and a backup that count from the same start would look like twins, and a takeover would lose up to 1.4 s.
- A flag in the frame would have needed a change of three wire formats. The range travels in a field that they all have, in the same six bytes.
- Fingerprints in a WHEP mark say nothing of packets that were sent after the last mark.

The filter by bytes stays for two nodes that get the same packets without being declared twins.

**Left.** A server that missed the very end of the first run cannot know that there was one. It would have to stay silent for a second after every jump, which breaks the limit of 500 ms. So clients of 0.3.0, which do not check, can still hear those packets twice.

**Tests.** `TimelineTest`, `SequencerTest.aServerThatMissedATwinsPackets…` and `web/test/gate.test.ts`. All failed first.
