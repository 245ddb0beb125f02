# ffmpeg's timestamps overshoot after a pause, and its fresh audio is dropped

**Found by** a model-run test of the clients, with `ffmpeg -f pulse` and a sound device that was suspended for 2 to 5 s.

**How it showed.** ffmpeg went on in real time, but listeners had a second silence: up to 3.4 s on plain RTP, 2.1 s on WHIP and 1.7 s through `speak --live`, in three runs. A later run on a busy host had 6.9 s. With `-af asetpts=N/SR/TB`, which counts samples, it was at most 0.45 s.

**Cause.** ffmpeg's timestamps leap by 15 to 20% more than the pause, and then nearly stand still until they are right. `CaptureClock` and `LiveClock` take the leap for the least delay, so what follows looks like a queue that grows. That needs the longest watch before it is forgiven.

**Fix.** None was built. The packets look just like those behind a link that fills, as [those of an encoder with tiny breaks](tiny-breaks-pass-for-a-queue.md) do, so forgiving them sooner risks playing old audio.

**Cost.** None, since nothing changed.

**Test.** `RtpStreamTest.timestampsThatOvershoot…`, expected to fail. It loses 38 packets.

**Later.** [One rule for all live sound](../../decisions/lateness-at-the-source.md) ended it, and the test passes. A packet now lasts as long as its samples, whatever its timestamp says.
