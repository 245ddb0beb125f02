# A power cut that saved sectors out of order counted as damage

**Found by** a reading of the code.

**How it showed.** A group of one would have waited for `records recover`, though nothing acknowledged was lost. Key files were also renamed with no sync of their folder.

**Cause.** Any sound entry after an unreadable one meant damage.

**Fix.** A sector of zeros, beyond the last entry that is noted as synced, is a write that did not finish. The keys' folder is synced.

**Cost.** The note lags by one sync, and after a power cut by some seconds. A sector that the disk zeroes in that part passes for torn.

**Test.** `StoredFormatTest.aSectorThatWasNeverWrittenIsNoDamageUnlessItHadBeenSynced`. No test cuts the power, so none shows the folder's sync.
