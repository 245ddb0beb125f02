# A recording kept messages from after its stop, and piled others up

**Found by** [the independent check](../../measurements/the-independent-check-of-0.6.0.md), on real processes. Both came with the fix for a lost last message.

**Cause.** Each tape ended its messages when its own recorder heard of the stop, and the file has the messages of both. So one paused recorder put in what was sent after the answer.
And times were clamped to the call to stop, though the audio runs on until the brokers have it, so the captions of a held-up stop all had one time.

**Fix.** The file ends its messages when the first broker had the stop, which its last report says. That is after the call and before the answer. Only a capture time is clamped, and never to before its message was sent.

**Test.** `RecordedMessagesTest.nothingAfterTheStopIsKeptThoughOneRecorderHearsOfItLate`. The times have no test of their own.
