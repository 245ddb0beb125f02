# `keys issue` did not finish what an interrupted one had begun

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** After a run that was refused or killed, a new cell's directory waited for ever for a member with the records. After a killed `--renew-tls`, a node could not start.

**Cause.** Any key in a cell was taken to mean that its directory had existed. Nothing showed that a TLS key had been written without its certificate.

**Fix.** Names are checked before any identity is written, and a directory's members get theirs first. The file `renewing` stands while the pair is replaced.

**Rejected.** Replacing any pair that does not match would destroy an operator's own key while it is being put in.

**Cost.** None.

**Test.** `RestoreTest.aNewCellHasItsFounderAfterAnIssueThatWasCutShort`, `KeyFilesTest.finishesARenewalThatWasCutShortBetweenTheKeyAndItsCertificate`.
