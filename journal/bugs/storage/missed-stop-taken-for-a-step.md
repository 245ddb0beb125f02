# A file held speech from long after its stop

**Found by** a model-run test of the core on real processes.

**How it showed.** Both recorders were cut off across a stop, and killed just after the cut had healed. The file had speech from up to 9 s after the stop. So it had, and was called whole, when the registry was cut off as it took the stop, and the recorders were restarted in turn.

**Cause.** No tape had noted the stop. The assembly then takes a tape that ran on for seconds past it for a sign that [the clocks went back](../../decisions/a-tapes-own-clock.md) while no recorder ran, and keeps all of it. But a tape also runs on while its recorder has not heard of the stop.

**Fix.** Each note of a tape's clock says whether the recorder knew the recording to be running: its catalog was up to date, and in touch with the registry. Only such a note shows that the clocks went back. Dropping that rule would have lost as much speech as the clocks went back.

**Cost.** One byte a second in a piece. If recorders are out of touch with the registry and then all go down, and the clocks go back before the stop, the file can lack what was said while they were out of touch, and 2 s more.

**Tests.** `RecordedTimeTest.recordersThatHearOfTheStopLateAndAreKilledAtOnce…` and `norDoThoseThatAreKilledBeforeACutOffRegistryCanTellThem`, which both failed before. `aStepBackWhileNoRecorderRunsCostsNoFrame` guards the other side. `norIfTheRegistryWasCutOff…` shows the cost, and is expected to fail.

**Later.** Brokers now flag the frames of a recording, which is [proved by numbers](../../decisions/proof-of-a-whole-recording.md), so no date cuts a file and the cost is gone. A stop that cannot reach the brokers is not answered, and the recording runs on: `RecordedTimeTest.aStopThatCannotReachTheBrokers…`.
