# Drains went unanswered or were refused for empty rooms, and the overview missed small rooms

**Found by** a model-run test of the records' tools, and a reading of the manual's own caveats.

**How it showed.** Of 20 drains sent together to a cell with 600 rooms, some got no answer. Rooms beyond the first 1,024 counted as having listeners.
The overview looked for dead air only in each cell's 200 largest rooms.

**Cause.** A drain put one question to the cells for each room. A later batch could be refused where nobody caught it, and a call had no deadline while it was judged. The overview asked for one page.

**Fix.** `Headcount` pages through the rooms that have listeners, 4,096 at a time, and serves drains, assignments and the overview. A call that is being judged has its deadline.

**Cost.** An overview now brings about 4 to 11 bytes from each cell for each room with listeners there; not measured. A cell that is not through its pages in a second is named silent.

**Tests.** `DrainRefusalTest`: `answersEachOfManyDrainsThatAreSentTogether`, `drainsTheOnlyCellOfThousandsOfEmptyRoomsWhileAnotherCellIsSilent`. `CellSurveyTest.findsTheSmallestOfThousandsOfRoomsWithListeners`.
