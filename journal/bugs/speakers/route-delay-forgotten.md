# An RTP route's delay was forgotten, and a slow clock was taken for one

**Found by.** A model-run test of the clients on real processes, and then by simulating the same code for longer.

**How it showed.** In three ways.

- A route gained a second while its encoder was muted, or just before a sender's report. All 1,250 frames that followed were played a second old, through 14 more reports, and the API said `on_air`.
- With 2 to 20 ms of jitter, a delay that had been measured did not last. Of 14,700 packets, a WHIP stream had 8,498 to 11,233 played late.
- An encoder that pauses often, and whose clocks are 0.1% slow, fell silent for good after about seven minutes.

**Cause.** A report was judged by the packets before it. If it was the first on the slower route, none had lagged, so it passed for a step of the sender's clock.
Each report was compared only with the one before, so what jitter hid was lost, and what a slow clock added was kept. And the allowance of 1% for a slow clock worked on the jitter above the route's delay, which then shrank to fit.

**Fix.** A report is judged with the packet after it, against the quickest transit so far. That baseline and the packets' timeline both give way to a slow clock by one rule: 1% on a route that is as quick as ever, and 0.1% on one that is over 100 ms slower.

A model-run test of this found it undone by a mute of over 11 s, since the packets were allowed 1% of the mute and the reports were not. What is allowed for drift now counts as forgiven, so a report can take it back.

**Cost.** A report that is held up in a pause of capture now makes the packets after the pause late, until the next report. A sender whose clocks are over 0.1% slow may stay late after its route has been slow for a long time.

**Still open.** Such a report, held up for 0.6 s, cost a gated encoder 3.2 s of timely speech. Up to the next report, it sends just what one does whose route has gained 0.6 s in a pause that was that much shorter.
Waiting for a second report would spare it, and play that other one late for as long. `aReportThatAloneWasHeldUp…` is expected to fail.

A delay that grows by under 1% of the time is taken for a slow clock, whose packets and reports it matches exactly. A limit of 0.1% on every route would catch more of those, and silence encoders that 0.4.0 played.
By the same allowance a delay that stands is forgiven at 1 ms a second, so a route that stays a second slower is played late after ten minutes.

**Test.** `RtpStreamTest.soDoesOneThatIsTheFirstDatagram…`, `jitterDoesNotWear…` and `aSenderWhoseClocksAreSlow…`. `audioOnARouteWhoseDelayCreepsUp…` is expected to fail.
