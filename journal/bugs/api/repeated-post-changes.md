# A repeated webhook post could hold more events, under a new id

**Found by** a reading of the code.

**How it showed.** A receiver that drops repeats by `webhook-id`, as Standard Webhooks advises, took the same events twice.

**Cause.** Each attempt took all the events that waited by then.

**Fix.** The log's record of a delivery also says how many events the next page has: those that wait, or else the first to come. So every leader posts the same page. Keeping the page in the sender's memory would not have outlived a leader.

**Cost.** A new command and an appended part of the snapshot. Each page waits for one commit, and the first event after a quiet time goes alone; not measured.

**Test.** `WebhookTest.aRepeatedPostKeepsItsIdAndItsBodyUnderAnotherLeaderToo`.
