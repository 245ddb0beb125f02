# DTMF was taken for Opus, and padding hid Opus

**Found by.** A model-run test that dialled quickly, and a reading of the code.

**How it showed.** The digits 3 7 3 reached listeners as packets of 100 ms. A stream with a packet of padding after each of audio was not heard at all.

**Cause.** A payload type counts as Opus once a packet starts where the one before it, read as Opus, ends. Some digits and noise levels read as just the time to the next. An empty packet in between replaced the one before.

**Fix.** Packets of over 20 ms prove a type only at 3 kbit/s or more, which no digit or noise level reaches. Empty packets are passed over.

**Cost.** A stream of long packets that begins with digital silence is relayed from its first sound.

**Test.** `RtpSourceTest`.
