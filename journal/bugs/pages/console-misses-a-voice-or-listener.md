# The console missed a lost voice and a frozen listener

**Found by** a model-run test of the console in Chromium.

**How it showed.** With one voice of a stage gone, the banner said "Nothing is wrong". The diagnosis of a frozen listener was all green until its seat expired.

**Cause.** A stage has the `air` of its best voice, and the overview said no more. A diagnosis leaves out the step `link` when the client gives no report.

**Fix.** The overview has each room's `lost_voices`, and lists such rooms as `unusual`. The console shows a link that could not be checked with a question mark. It is not shown as failed, since a stock WHEP player that hears well gives no report either.

**Cost.** A report is kept for 3 s, so a listener that has just frozen can look well for that long. Keeping it is what lets the directory's repeated question find an answer, and what keeps many diagnoses from each asking the listener. No other way was tried. `QualityTest.aSecondDiagnosis…` is expected to fail.

**Test.** `console-page.test.ts`, "names a lost voice" and "does not answer".
