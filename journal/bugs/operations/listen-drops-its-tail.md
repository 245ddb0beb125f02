# `listen --out -` behind a slow reader dropped its last 20 s

**Found by.** A model-run test of clients on real processes.

**How it showed.** A reader stalled until after `--seconds`, and got 323 of 903 packets, with status 0 and no word. A reader that went on in time got them all, but the speaker's pauses had no length.

**Causes.** The command left its loop at the deadline, or at Ctrl-C, whatever was still queued. And the thread that writes took the time for which its output blocked for
[a stall of the command](listen-leaves-its-player-behind.md), in which nothing is heard.

**Fix.** The deadline closes the queue, and the writer empties it. A stall is timed by threads that never wait for the output, and takes its place in the queue. If the output has not taken everything 3 s after Ctrl-C, the command says how much is left out.

**Cost.** With `--seconds`, the command ends only when its reader has taken everything, or has gone.

**Test.** `RecorderTest`.
