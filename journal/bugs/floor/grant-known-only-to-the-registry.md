# A grant that only the registry knew of was acknowledged

**How it showed.** A recorded history on real processes had a grant of a free floor, 0.3 s after all three members of the registry were cut from every other node. The call got 200, and eight listeners heard nothing of the holder until the cut ended.

**Cause.** Only calls that passed a barrier waited for the cells' reports. Any other was answered at its commit, and a cut-off registry takes itself to be followed for up to 1.7 s.
The same held for a retry of such a grant, for a grant to the holder, for a creation and for an assignment of cells.

**Fix.** Every change of a room now ends with the same wait, in `Spread`: until enough of either lane's voters report the version, or the room's brokers have it.

| Rule | Why not alone |
|---|---|
| The cells' word | With every directory down nobody reports, and a free floor could be granted before |
| Both brokers' word | One dead broker would hold the call until it is deposed |
| One broker's word | That broker may be on the registry's side of the cut |

It costs those calls a round trip to the cells.

**Test.** `AcknowledgementTest`. Six of its cases failed before the fix.
