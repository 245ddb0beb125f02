# A voice got its old stay back after a turn alone

**Found by** a script on a cluster of real processes, with no fault.

**How it showed.** A stage's floor was cued to one of its voices, and the same stage was set again while the floor was still pending. The voice aired alone, and then got its old grant back: 28, 33, 28. The SDK numbered its messages from 1 again, so accepted ones reached nobody. The recording put the lone turn at the end, and was called whole.

**Cause.** A stage that is set during a hand-off keeps its voices' stays, so that calling off a cue makes no gap. But once the hand-off is scheduled, brokers admit the successor with no further word from the registry.

**Fix.** From level 2, a voice that holds a scheduled floor gets a new stay. The other voices keep theirs.

**Cost.** If such a cue is called off in its last second, that voice is silent until the cue's time. In simulation, the gap after a call 850 ms early grew from 160 to 960 ms.

**What failed.** A new stay only once the cue is due has no such cost. But with 30 ms on each link, a stage that was set 30 or 80 ms before the cue still lost three accepted messages.

**What is left.** With 30 ms on each link and the stage set 30 ms before the cue, one accepted message that was sent at that moment still reached nobody. Its cause is not known. The test fails so with the row `30, 2970`, which it does not have. Level 1 is unchanged. By the code, the old stay also returns if the floor is granted to a third speaker between the two calls, all while it is pending. That was not tried, and the recording was not checked again.

**Test.** `SpeakerMessagesTest.aVoiceThatIsBackOnStage…`.
