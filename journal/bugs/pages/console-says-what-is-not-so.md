# Five wrong or missing statements in the console

**Found by.** A model-run test of the console in Chromium.

**How it showed.** A killed server's listeners counted twice for 3 s. A search hid the bitrate warning. A token in curly quotes gave "does not answer". Passing a floor that had changed could never succeed. A broker's drain was overdue with no reason.

**Cause.** A server's count was its claims, and a standby claims before the dead server's lapse. Warnings came from the searched page. `fetch` throws for such a header. The dialog kept its old grant. Nothing looked for a successor.

**Fix.** A seat counts only at the server where it is listed. The overview lists `unusual` rooms whatever the search. The token is checked first. The dialog shows the new holder and may be confirmed again. The drain's line names the lane that has no other broker.

**Cost.** Each cluster read walks the seats that have several claims. Not measured.

**Test.** `operator.test.ts`: one test for each.
