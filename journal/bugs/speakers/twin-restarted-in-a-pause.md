# An RTP twin that restarted while its encoder paused played packets twice

**Found by** a model-run test with real nodes. In 4 rooms of 8, two or three packets were heard again when the encoder went on.

**Cause.** [A twin's timestamp may be ahead by as long as nothing has been aired](twin-repeats-a-frame.md), but a new twin has seen only part of that time. It took the encoder for another, and counted above its twin.

**Fix.** A stream's first packet also belongs to the encoder that has stopped if it goes on from it: its number is at most 25 ahead, or has kept step with its timestamp.
A different encoder fits by chance about once in 5,000 times, and is then heard all the same.

**Left.** After comfort noise, or a restart of the encoder from the same port, the numbers do neither, and two or three packets are still repeated. A rule loose enough for those would fit a quarter of all other encoders,
which the old twin counts apart. The brokers would have to say how old their newest frame is; that was not tried. `RtpStreamTest.soDoesOne…` is expected to fail.

**Cost.** None known.

**Test.** `LaggingTwinTest.aNodeThatRestartsWhile…`, and `RtpStreamTest.aTwinThatBeginsInAPause…`.

**No bug.** It was suspected that a twin 0.3 to 0.8 s behind the other plays old frames when it takes over. It plays each packet once, as soon as it has it, and [age starts at the node that takes a packet in](../../../docs/promises.md#which-promises-hold-for-which-client).
The gap is as long as the lag, since no live node has the next packet sooner. `LaggingTwinTest.theLossOfTheNearerNode…` shows both.

**Later.** What was left open here was taken up in [a redesign](../../decisions/rtp-twins.md).
