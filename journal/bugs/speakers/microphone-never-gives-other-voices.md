# A microphone never called `onOtherVoices`

**Found by** a model-run test of the players.

**How it showed.** On a stage, it gave no frame and no error.

**Cause.** Neither `Microphone` nor `PhoneMicrophone` passed that event on, or the question whether it is wanted.

**Fix.** Both do, and drop a frame that has expired while it waited for the events' thread.

**Cost.** None.

**Test.** `PlayerEndToEndTest.aMicrophoneGivesTheOtherVoicesIfTheyAreWanted`.
