# `speak --live` drops the first words of push-to-talk phrases (open)

**Found by** a model-run test of the clients, which piped PCM in blocks of 50 to 125 ms through ffmpeg, with 2.5 s of talk and 1 s of pause.

**How it showed.** Most phrases lost their start: up to 0.86 s, and 1.3 s on busy cores. The same ffmpeg lost next to nothing by RTP.

**Cause.** By reading: ffmpeg cuts its input into reads of 85 ms, so the delay is a sawtooth. Each gain of 10 ms starts `LiveClock`'s proof anew, each rise looks like a growing backlog to `DelayTrend`, and the sound that is held meanwhile expires.

**Fix.** None was built. A shorter proof risks taking an uneven backlog for fresh sound.

**Cost.** None, since nothing changed.

**Test.** `LiveClockTest.phrasesThatComeThroughTwoSizes…`, expected to fail. It loses 67 blocks in eight phrases.

**Later.** [With the new rule](../../decisions/lateness-at-the-source.md) the test loses 49 blocks, and at most 0.36 s of a phrase.
