# A retry applied twice once its key was forgotten

**Found by** a reading of the manual's own caveats.

**How it showed.** After 200,000 other writes, which can be a minute or two, a repeated write undid a later one.

**Cause.** A key was forgotten together with its answer.

**Fix, in part.** `SpentKeys` keeps eight bytes of each key for 2,097,152 writes more. The leader logs a retry of one as a refusal, so old logs replay as they did.

**Still open.** After that many, a retry is a new write again. A key is any text and carries no date, so finite memory cannot tell every old one from a new one.
Refusing writes until keys have aged would cap the rate of all writes, and keys with a date would help only backends that change. `SpentKeysTest.knowsAKeyAfterAnyNumberOfOthers` is expected to fail.

**Cost.** Up to 17 MiB in each member and in its snapshot, which has one more part. Not measured.

**Test.** `CellSurveyTest.appliesNoWriteAgainWhoseAnswerIsForgotten`.
