# A read could take over the promised 3 s

**Found by** a reading of the code.

**How it showed.** A member that took long to catch up, and then met a directory that did not answer, gave its answer late. A page of presence asks the cells up to three times, and could take 5 s.

**Cause.** Each wait had a limit of its own, 2 s and 1 s, and nothing bounded their sum.

**Fix.** A read has one deadline, 2.8 s after it was taken, and every round of questions ends by then. Cells that have not answered are named silent.

**Cost.** None, but that such a read gives the cells less than their second.

**Test.** `SlowReadTest`.
