# A cell with wrong clocks ranked an older device above a newer one

**Found by.** It was a known issue.

**How it showed.** One cell's clocks were 400 ms ahead. A device joined it, and a second joined another cell a moment later. When a drain brought them together, the older ended the newer.

**Cause.** A server [believed its own clock](clocks-order-joins-wrongly.md) within 0.5 s of the cluster's, because the cluster's comes late by its way there. That was a guess at the longest way.

**Fix.** The way is measured. Each hop adds its round trip to a bound that travels with the cluster's time. A server believes its own clock if that lies within the bound, give or take the 20 ms by which clocks may differ, and otherwise takes the nearest time that does. Right clocks are never changed.

**What no fix can do.** A cell with wrong clocks knows the time only from messages, and so only to within their round trips. Two joins that are closer than that can still be ranked either way.

**Cost.** One or two bytes in the answer to a ping. Servers whose clocks are all 20 to 500 ms wrong in the same way now order joins within their cell by the cluster's clock, which varies with the round trips.

**Test.** `SecondDeviceTest.theNewerStaysThoughTheOldersCellHasWrongClocks`.
