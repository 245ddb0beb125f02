# A C app's stalled capture thread aired old sound as fresh

**Found by** a model-run test of [the clock for live sound](../../decisions/one-clock-for-live-sound.md).

**How it showed.** The thread stood still for 5 s, and then wrote the 100 ms that its device had kept. Listeners played them.

**Cause.** The library's own thread had run all along, so it took the gap for a mute, and up to 400 ms of sound for one burst of the device.

**Fix.** It learns the device's burst from the last 16. A burst counts only for as long as the wait after it, so an earlier backlog teaches it nothing. One that is over a block longer is a backlog, and keeps its age as after a stall of the whole process.
A first version allowed no extra block, and a model-run test showed that short words from a device with a period of 1,024 samples then lost up to 3.7%.
Waiting to see when the next write comes would need no memory, but would make each word of a device with long bursts begin half a burst older. That was not built.

**Cost.** An app that unmutes by writing two or more extra blocks at once, such as a gate that looks back that far, loses those, and its next 200 ms leave late. It can give their true times to `stagecast_send`.

**Still open.** A backlog of no more than one usual burst and a block, which is 40 ms for most apps, is just what an app writes that has muted.

**Test.** `TranslatedClientTest.aSpeakerThatHasStoodStill…` and the two `aSpeakerWhose…`. `norDoesOneWhoseCaptureThread…` is expected to fail.
