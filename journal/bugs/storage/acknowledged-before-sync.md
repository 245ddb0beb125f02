# A follower acknowledged an entry that it had not synced

**Found by** a model's reading of Ratis 3.3.0, and shown with the resend forced. It never showed unforced, in 50 tries.

**How it showed.** A follower whose disk was busy answered at once when it was sent an entry for the second time. The leader then
counted a majority, so a confirmed write could be on one disk.

**Cause.** Ratis skips an entry that is in its cache, and replies with the request's last index, whether or not the first copy has reached the disk.

**Fix.** `Acknowledgements` holds each reply until every earlier append is done and the log's flush index covers it.
An append that fails now ends the member's life, as a failed sync does.

**Rejected.** Waiting for the flush index alone. It stays too high while a truncation is queued, which is
[the next bug](replaced-entry-acknowledged-early.md).

**Cost.** In the usual case the reply is released by the same sync as before. No format changes.

**Test.** `AcknowledgementsTest.anEntryThatIsSentAgainIsAcknowledgedOnlyOnceItIsSynced` plays a leader over gRPC, to a member whose syncs it controls.
