# A registry that heard no broker gave a backup of old records

**Found by** a model-run test of the operator's tools; see [the first fix](backup-of-an-image.md).

**How it showed.** A registry that had been put back from an image, and ran alone, said "Saved".

**Cause.** Only a broker can tell a registry that it is behind, and silence counted as a good word.

**Fix.** The backup waits up to 20 s for a broker, and then fails. `--unconfirmed` remains for a registry that must be saved while it runs alone. A directory whose members were all put back still cannot tell, since no other node keeps its position on disk.

**Cost.** No plain backup while every broker is down.

**Test.** `RecordsCommandTest.aRegistryThatHearsNoBrokerGivesABackupOnlyAsUnconfirmed`.
