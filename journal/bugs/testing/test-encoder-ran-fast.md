# The browser tests' encoder ran 5% fast, and its speech was not recognised

**Found by** CI, where "ffmpeg's speech crosses two cells into a stock player" waited 20 s in vain for that speech.

**Cause.** `ffmpeg -re` counts time from before its WHIP handshake. If it is then more than 0.3 s behind, it catches up at 1.05 times real time, so a handshake of 1 s on a cold node takes 20 s to make up. Chromium shortens the sound to keep pace. The test compares loudness window by window, and 2.4 s of shortened speech does not line up. The relay had lost nothing.

| The node is held up in the handshake | Pace | Likeness, of 0.8 needed | Jitter buffer |
|---|---|---|---|
| 1.5 s, before | 1.05 | 0.90 at first, then 0.60 to 0.73 for 17 s | up to 125 ms |
| 1.5 s, after | 1.00 | 0.89, 0.94 | about 40 ms |
| 3 s, after | 1.00 | 0.86, 0.95 | about 35 ms |

**Fix.** The tests' encoder has `-readrate_catchup 1`, so it keeps the pace of a microphone, as it was meant to. No limit changed. The player's buffer is now shallower, which hides less of a gap.

**Rejected.** Comparing at several speeds would also pass a relay that plays at the wrong speed.

**Cost.** None in the product. No browser test now has a source that catches up, so `RtpStreamTest.anEncoderThatRunsFivePercent…` has one.
