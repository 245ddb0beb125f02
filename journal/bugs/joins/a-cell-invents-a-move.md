# A cell that invents a device's move hides its true seat from lists (open)

**Found by.** It was a known issue.

**How it shows.** A cell reports a fresh seat with a later generation of the same device. Lists then leave out the true seat in another cell. The listener still hears, and is still counted.
The liar must know when the device first joined, to a tenth of a millisecond. Cells do not learn that from each other, so it has to have seated that device before, or to guess.

**Cause.** A device that moves has two seats for a moment, and P7 says that it is listed once. The registry hides the older on the word of the newer's cell.

| Tried | Result |
|---|---|
| Let no cell's seat hide another cell's | The test passes. But all three of `MoversTest` then list movers twice, with no fault at all |
| Hide a seat only if its own cell agrees (judged from the code) | A server that heard its listener a moment ago cannot tell whether it has just moved. Its cell's reply is the same in both cases, so no rule over these replies is right in both |
| Hide a seat for at most 10 s from the first read that hid it (judged from the code) | The first read is still wrong at each member, and a true move after an abandoned one would be listed twice |

**What would fix it.** Only the device can tell the two cases apart. The new cell would have to show the registry the receipt that the old cell gave for that very seat. Today neither a voice server's reports nor a directory carry receipts, and a failover would have to keep them.

**Cost.** None, since nothing was changed.

**Test.** `CellSurveyTest.aCellThatInventsADevicesMoveHidesNoTrueSeat` is expected to fail.
