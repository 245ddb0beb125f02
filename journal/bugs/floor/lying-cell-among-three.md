# With two or three cells, one lying cell can get a fenced speaker played in another (open)

**Found by** a reading of the design, and shown in the simulation. It takes a cell with stolen keys or a build that reports falsely, and a partition at the same time.

**How it shows.** The liar tells the registry that it has the fence, and goes on voting for a broker that lacks it. An honest cell beside that broker plays the old speaker after the new one is heard elsewhere.

**Why no fix keeps the other promises.** Take three cells, and two runs in which nobody lies.

| Run | Lost | Who is left, and what they must do |
|---|---|---|
| 1 | Cell 2 and a broker, as with one region or one shared host | The registry and cells 1 and 3 finish a hand-off, and replace the broker |
| 2 | Cell 3 and the registry | That broker and cells 1 and 2 go on playing the holder (P10) |

Now cut the broker and cell 2 from the registry and cell 3, and let cell 1 act towards each side as it does in that side's run. Every honest node gets the same messages at the same times as in its own run, so it does
the same: cell 3 plays the successor while cell 2 plays the holder. Signatures do not help, since cell 1 only says what it truly said in one of the runs. With two cells, leave cell 3 out, and cell 1's own listeners hear the successor.

So a fix must give up one run. Without the first, losing one host freezes every floor and leaves its lane without a broker until an operator acts. Without the second, losing the region with a cell and the registry's majority silences every room.
Both are ordinary faults, and the liar needs a partition in one particular place as well, so either loss is the worse.

**Considered, and not built.** Other brokers or single members of the registry as further voters only move the second loss: the broker's side must then reach one of them. Four cells close the hole, since the two sides then share an honest cell.

**Tests.** `LyingCellTest.cannotDoSoAmongThreeCellsEither` is expected to fail. The two runs are `aHandOffAmongThreeCellsOutlivesOneOfThemAndABroker` and `audioAmongThreeCellsOutlivesOneOfThemAndTheRegistry`.
