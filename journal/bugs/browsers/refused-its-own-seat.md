# A sold-out cell refused a browser its own seat

**Found by** a model-run test of the browser client.

**How it showed.** A browser changed networks and was refused as `overloaded`, while its dead session held its seat. A newcomer then got that seat.

**Cause.** Only a restored ticket could enter a full server in place of an earlier seat. A browser shows a receipt.

**Fix.** A join with a receipt is treated in the same way: it enters a full server if the directory has its participant seated in the cell.

**Cost.** A full server now checks the token of a browser that shows a receipt, before it refuses it.

**Test.** `OverbookingTest.aSoldOutCellAdmitsABrowserByItsReceiptOnlyWhileItHoldsItsEarlierSeat`.
