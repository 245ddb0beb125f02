# A stage's recording was called whole though no mixer had run

**Found by** a model-run test of conversations, on real processes.

**How it showed.** Both lanes' mixer processes were stopped. Listeners with tracks heard every frame, the file lacked 3.9 s, and it said `whole`, with no frame missing and no time unwatched. With both killed it lacked 1.3 s. On a cluster that keeps no spare mixer, as that of `up`, the first stage lacked its first second with no fault. And a voice whose frames were 200 ms old was left out of the mix, while its track was played: listeners heard it for 19 s, and the file, called whole, had none of it.

**Cause.** Recorders take only the mix, and a broker's account covered only the mix. That was all that anybody heard until voices became tracks. So a time with no mixer passed for a silence.

**Fix.** Whoever joins a recorded room with a listener's token gets the mix, as in a main room. And a broker counts how long the voices have talked since the mix's last frame. Past 500 ms, which no change of mixer takes, it vouches for nothing until the mix is back. A recorded stage's voices therefore stay on the broker's main thread even while no mixer is connected.

**Left.** The 0.25 s that a change of mixer costs is not counted. A seat keeps the form that it began with, so those who were listening when the recording began still hear a late voice, as the other voices do. The mix's numbers have no hole then, which is proof enough for a recorder. Recording the tracks would end that, and so would a mixer that marks the frames from which it has left a voice out.

**Cost.** A recorded room's listeners wait the mix's 20 to 45 ms, and do not hear a voice that is over 150 ms old. After a start or a stop, a listener's server and a newer standby differ in form. On real processes a failover from tracks to the mix then cost 440 ms, since the client refuses a mix for 400 ms after a track. And a listener on the mix, whose server paused for 250 ms, went on fetching tracks from its standby, 170 ms late and with none lost, until its next failover: each track renews that refusal, and `CatchUp` takes the refused mix for a wait.

**Test.** `RecordedStageTest.speechThatNoMixerWasThereFor…` and `RecordedStageTest.aListenerHearsNoVoice…` fail without the fix. `RecordedStageTest.norDoesOneWhoJoinedBefore…` is expected to fail.

**Later.** A stage is now recorded from its tracks and [proved by numbers](../../decisions/proof-of-a-whole-recording.md), which ends all that was left, and the cost. `RecordedStageTest.speechThatNoMixerWasThereFor…` and `aVoiceThatIsTooLate…` take the place of these tests.
