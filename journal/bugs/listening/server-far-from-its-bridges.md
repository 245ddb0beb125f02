# A voice server far from its bridges lost audio

**Found by** a model-run test of [the leeway](../../decisions/leeway.md), with a cell's voice servers 135 ms from its bridges.

**How it showed.** A listener of those servers played nothing. With the bridges moved beside the servers, which leaves the true delay as it was, it played everything.

**Causes.** There were two.

- A bridge spent a frame's whole leeway on its own hop, so the hop to the voice server counted as a round trip. That came with the leeway.
- A server took the age of its bridges' roll calls for the time that they had waited in its socket. That age includes a round trip, so a far server took itself for overloaded and thinned its audio. This one is older.
  With only the first cause mended, a phone played 168 frames of 250 through a server 100 ms away, and 125 at 135 ms.

**Fix.** In its answers to pings, a bridge says how much credit its farthest voice server or recorder has use for. The broker adds that to the leeway, and the bridge passes on what it has not spent.
The barrier already waits for the whole leeway, so fencing still rests on no wall clock. A server no longer counts its shortest round trip to a bridge as a wait.

Saying it in each subscription would spare the rooms that the far server does not carry. But that server's first listener would then wait a second for the next renewal.

**Cost.** One far server lengthens the hand-offs of all its cell's rooms by half of its round trip. A cell whose nodes are side by side pays nothing.
Bridges still take a far server for absent, so its listeners' standbys may play too.

A route that grew longer later [still passed for a backlog](longer-route-taken-for-overload.md).

**Tests.** `ClockFaultsTest.aFarPhoneHearsThroughAServerThatIsFarFromItsBridges` and `aHandOffIsFencedThoughALopsidedRouteInsideACellHidesASkew`, and `LeewayTest.aVoiceServerCreditsOnlyWhatTheBridgeHasLeft`.
