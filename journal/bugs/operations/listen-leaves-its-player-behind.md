# `listen --out -` left its player behind after a stall

**Found by.** A model-run test of clients, as a lead; then shown on real processes.

**How it showed.** After the command had been stopped for 5 s, a player that plays all it is given was 5.0 s behind the speaker, for good.

**Cause.** The time of the stall was written as silence afterwards, as a recording needs. The player had already sat through it.

**Fix.** When the writer finds that it has stood still for longer than a frame lives, and its output is no file, that much silence is left out, and no packet.
The first fix left out all silence up to the next frame, so a stall of 0.6 s cost a whole pause of 12 s. A model-run test of that fix found it.

**Left.** What a player has not read lies in the pipe, where the command can neither see nor withdraw it.

**Cost.** A recorder at the end of a pipe gets a timeline that is shorter by such a stall.

**Test.** `RecordingTest.writesNoSilenceForTheTime…` and `.keepsTheRestOfAPause…`.
