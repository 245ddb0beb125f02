# A player skipped a frame that was only overtaken

**How it showed.** `TranslatedClientTest.aSpeakerWhoseShortWordsBeginWithOneBlockMore…` got 49 frames of 50, after an unrelated change had shifted the simulation's random numbers. Four of seeds 20 to 27 lost a word's first frame.

**Cause.** We first suspected the speaker's clock, but the sequence numbers showed that the frame had been sent. Two frames that leave together can arrive swapped. A player that has FEC did not wait at all for a single missing frame, and so gave up one that came under a millisecond later.

**Fix.** It waits 2 ms. All eight seeds then play all 50.

**Cost.** After a real loss of one frame, the next is handed over 2 ms later.
