# After an outage the room page went on air again unasked

**Found by.** A model-run test of the room page in Chromium.

**How it showed.** A speaker was on air when the cluster was stopped, and was heard again when it started.

**Cause.** A turn at the floor lasted through any outage, and through the sleep of its device.

**Fix.** A page that has had no status for 15 s, by the wall clock, closes the microphone and says so. Until then it says that the microphone is open. A limit is needed, since a failover must need no press.

**Cost.** After an outage of over 15 s the speaker presses again. The client library still resumes by itself.

**Test.** `microphone.test.ts`: the first two tests.
