# Presence lost events without saying `missed`

**Found by** two model-run tests on real processes, and a reading of other products' bug reports.

**How it showed.** After a quiet directory restarted from a snapshot, a reader got neither its events nor `missed`. Nor did one whose room had ended and been brought back by a restore.

**Cause.** The presence log learnt of a snapshot only from the next event. And a cursor held nothing that a restore changes.

**Fix.** Restoring a snapshot moves the presence log at once. A cursor holds the registry's last restore, and each directory's era: a random name that it gets afresh when it is founded, restored or recovered.
It also notes a cell that did not answer, whose listeners the reader's list may lack, and the page on which that cell is back says `missed`.

**Cost.** A roster is listed afresh after any cell has not answered a poll. Cursors are longer; old ones are still taken.

**Tests.** `PresenceTest.saysWhatAQuietDirectoryHasLostInARestart`, and the cases of `CellSurveyTest` that tell a reader of presence.
