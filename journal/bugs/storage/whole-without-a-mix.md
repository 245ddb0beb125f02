# A stage's recording was called whole though no mixer had run

**Found by** a model-run test of conversations, on real processes.

**How it showed.** Both lanes' mixer processes were stopped. Listeners with tracks heard every frame, the file lacked 3.9 s, and it said `whole`, with no frame missing and no time unwatched. With both killed it lacked 1.3 s. On a cluster that keeps no spare mixer, as that of `up`, the first stage lacked its first second with no fault.

**Cause.** Recorders take only the mix, and a broker's account covered only the mix. That was all that anybody heard until voices became tracks. So a time with no mixer passed for a silence.

**Fix.** A broker counts how long the voices have talked since the mix's last frame. Past 500 ms, which no change of mixer takes, it vouches for nothing until the mix is back. A recorded stage's voices therefore stay on the broker's main thread even while no mixer is connected.

**Left.** The 0.25 s that a change of mixer costs is not counted. And a voice whose frames are 200 ms old is left out of the mix, while its track is played up to 400 ms: listeners heard one for 19 s, and the file, called whole, had none of it. The mix's numbers have no hole then, which is proof enough for a recorder. A real fix records the tracks, or gives the recording a mix that waits.

**Cost.** None measured.

**Test.** `RecordedStageTest.speechThatNoMixerWasThereFor…`, which finds no unwatched time without the fix. `RecordedStageTest.soDoesAVoiceThatIsTooLate…` is expected to fail.
