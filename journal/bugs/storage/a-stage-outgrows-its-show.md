# A stage's file grew with each change of mixer

**Found by** a model-run test of a cut host, on real processes and crowded cores.

**How it showed.** The file had 250 ms of silence, was 678 ms longer than the room, and was called whole. The silence was no bug. That test first pauses the live mixer to choose which one waits, and measured the listeners' gaps only afterwards. A later run had 172 ms at just that place.

The length came back in the simulation, with stalls of up to 300 ms on every link and process: 12 of 60 files were 137 to 368 ms too long. The pieces of the first run were not kept, so it is not proved that it had the same cause.

**Cause.** There were three.

1. A mix is dated by its oldest voice, and a mixer's first silence by the present. So while a voice was 170 ms late, two mixers could overlap by that much unnoticed, and the file had both. Open microphones leave no pause in which to make that up.
2. A few dates that were too late became silence, and everything after them moved.
3. A frame that filled a hole more than 5 s back was written out of place. The step from it to the next frame then became 5 s of silence.

**Fix.** The assembly dates a mix by when it was mixed, which its timeline gives from its first silence on. That silence is left out if the file has no time for it. A mixer that goes on from where the other left off inherits its lag. Frames that come too late for their hole are collected, and the file is made again with them in place.

The first idea was to compare the dates more closely. But when only the successor has a late voice, that drops words of the other voices which everybody heard.

After the fix, 2 of the 60 files are over 120 ms longer than the room. In both, every frame is in its place, and the mix went on while the call to end the room waited.

**Cost.** The lag is forgotten at 1 ms a second, since two clocks may drift that fast, and an error that way keeps a frame where the other would drop one. So if a voice stays 150 ms late for minutes, an overlap can still add about 90 ms, which the next changes of mixer make up. A file with a filled hole is assembled twice.

**Test.** `MixersInAFileTest.mixersThatOverlapWhileAVoiceIsLate…`, `norDoesTheSilence…`, `aLateVoiceCosts…`, `aFewDatesThatAreTooLate…` and `soDoThoseThatAreNumberedLongAfterIt`.
