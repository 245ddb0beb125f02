# A browser caster was told of a standby that had sent no audio yet

**Found by** logging every socket of `caster.test.ts` while its cores were shared with two other clusters.

**How it showed.** A new WebSocket's first status said `ready`, and so `status.standby` was true. Its first audio followed 0.3 to 1.2 s later, once the page had started an encoder.
A server that failed meanwhile would cost that long. The caster's tests fail a server 200 ms after they see `standby`, and allow 500 ms.

**Cause.** `ready` meant that nothing was known to be wrong with the audio, which also holds before there is any.

**Fix.** A source is ready from its first packet, and is told so at once.

**Not fixed by it.** On such starved cores a page with two encoders can fall behind for 6 s. Its status then says `late`, which is true. Two runs with gaps of about 4 s, on cores that were shared in this way, probably had that cause.

**Test.** `SilentEncoderTest.isReadyFromItsFirstPacket…`.
