# Steps of the cluster's clock moved a file's audio and its end

**Found by** a model-run test of recording on real processes, and a model-run check of whole shows under faults.

**How it showed.** After a step back of 2 s, a file had 1.5 s from after its stop. A step forward of 10 s became silence. One recorder behind a queue of 550 ms made 23 s into 28.

**Cause.** Each frame was dated by the cluster's clock as its recorder saw it just then.

**Fix.** [Each tape has a clock of its own](../../decisions/a-tapes-own-clock.md).

**Cost.** A file is assembled twice if the clock has moved by over 50 ms.

**Test.** `RecordedTimeTest.aStepOfTheClocksMovesNothing` and `aRecorderBehindASlowLossyLinkMovesNothing`.
