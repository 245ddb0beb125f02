# A whole file lacked three frames that were taken for repeats

**Found by** seed 358 of `drill fuzz --recordings`. One host sent 331 ms late, and the speaker began a new take.

**Cause.** One recorder dated the take 134 ms too early, and noted that doubt. The other dated it rightly, and noted 1 ms. The second tape was then shifted by 66 ms to fit the first, but the least of the two doubts counted. So the take seemed sure to overlap the one before, and its first three frames were left out as a backlog. Their numbers had been seen, so the file was whole.

**Fix.** To prove a repeat, the greatest of the tapes' doubts counts. Behind a slow link a file can now repeat that much more of a real backlog.

**Test.** `TwoTapesTest`.

## What is left

- The shift itself. The same file's last silence is 67 ms short, since the shifted tape dates the stop. `RandomSchedulesTest.alsoIfOneRecordersFramesComeByASlowLink`.
- By reading: if the slow tape lacks the take's first frame, it has no doubt for it, and the shifted one's counts alone.

## What else the fuzzer reports

Four of the first 400 seeds failed. Five of the next 330 did, with the fix.

| Seed | Says | Is |
|---|---|---|
| 2 | Ten packets are there twice, and 198 ms from their place | The judge's error. They are the successor's, aired while the holder still was, and both speakers sent the same bytes. Packets now name their speaker, and two may overlap only between a hand-off's call and its answer |
| 145 | A stage's file lacks one frame | The judge's error, not corrected. The frame is there, alone between two silences. After two cold codecs its tone has a level of 978, where the judge asks for 3,000. A lower bar might take the other voice's onset for it |
| 343 | A gap is listed where nothing is lacking | [Known](not-whole-after-one-fault.md): a host died with one of the speaker's two ways |
| 358 | A whole file lacks three frames | This bug |
| 417, 593, 713 | A gap is listed where nothing that was heard is lacking | Not traced. They had a late start, a delay of 399 ms, and a host that could not send |
| 564, 651 | A packet is 300 ms from its place | The product's, and open. A recording that starts in mid-speech gets 300 ms from before its start, which are put at 0. All is that much late until the first pause. Nothing is lost |
