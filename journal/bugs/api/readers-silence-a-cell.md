# Many readers of a list made a healthy cell silent

**Found by** a reading of the limits, and then shown in the simulation.

**How it showed.** With 64 callers paging through a list at one member, 4% of the pages named the cell silent and left it out. With 256 it was 29%.

**Cause.** A page is a dozen datagrams or more, and a link from a cell may bring 5,000 a second. The rest were dropped, whole replies were asked for again, and those were dropped too. The link's pings and votes shared that fate.

**Fix.** The limit is there against a cell that floods. A part of a reply that the registry has asked for no longer counts, up to the most that one reply can have.

**Cost.** A cell that babbles gets 64 more datagrams through for each question. Callers can keep a member busier than before, within its 1,024 open questions.

**Test.** `SlowReadTest.manyReadersOfLongPages…`.
