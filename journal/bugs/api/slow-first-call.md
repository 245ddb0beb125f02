# A member's first call could take 6.5 s

**Found by** reading, in a model-run test of the registry. It was not seen to happen.

**Cause.** A member reads through the log before it serves its first call. That read has 2 s, and the call then had all of its own time, where a write is promised an answer in 5 s and a read in 3 s.

**Fix.** The two share one deadline, at which the caller is told `unavailable`.

**Cost.** None.

**Test.** `FirstCallTest`.
