# A retry applied twice once its key was forgotten

**Found by** a reading of the manual's own caveats.

**How it showed.** After 200,000 other writes, which can be a minute or two, a repeated write undid a later one.

**Cause.** A key was forgotten together with its answer.

**Fix, in part.** `SpentKeys` keeps eight bytes of each key for 2,097,152 writes more. The leader logs a retry of one as a refusal, so old logs replay as they did.

A key that holds its date, as a UUID of version 7 does, needs no such memory. Each block of keys notes when it was filled, and a key from before the oldest block is refused.

**Still open** for other keys, and not to be closed. After enough writes, two different sets of used keys leave the same finite state, so some key is either applied twice or refused unused.
A Bloom filter would choose the second, and in time refuse nearly all. Refusing writes until keys have aged would cap the rate of all writes, and refusing undated keys would break every backend. `SpentKeysTest.knowsAKeyAfterAnyNumberOfOthers` is expected to fail.

**Cost.** Up to 17 MiB in each member and in its snapshot, which has one more part. Not measured. A write whose dated key is over 10 s old goes through the log twice.

**Test.** `CellSurveyTest.appliesNoWriteAgainWhoseAnswerIsForgotten` and `appliesNoWriteAgainWhoseDatedKeyIsForgotten`.
