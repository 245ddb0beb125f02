# Newcomers wait at a cut-off cell while another has free seats

**Found by** a model-run test of the core on real processes. 20d58d71 has it too.

**How it shows.** A cell is cut from the registry, and its share of a capped room is used up. Listeners who prefer that cell are refused for as long as the cut lasts, though one who prefers another gets in at once.

**Cause.** A cell that has waited in vain for a larger share answers `OVERLOADED`, as for a full room. The SDK tries another cell only after `UNAVAILABLE`.

**Fix.** None has been tried. The directory would need a ruling of its own for this, which the server passes on as `UNAVAILABLE`. Those who wait for a room that is truly full would then be told that too, whenever the registry is away.

**Cost.** None, since nothing was changed.

**Test.** `CapThroughFaultsTest.newcomersWhomACutOffCell…` is expected to fail.

**Since then,** [quotas with one owner](../../decisions/one-owner-for-a-cap.md) have replaced the shares. That ended the cases that were left open here, and their tests pass.
