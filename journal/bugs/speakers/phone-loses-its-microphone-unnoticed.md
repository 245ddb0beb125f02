# A phone lost its sound device, and its app was not told

**Found by** a model-run comparison of the code with its platforms' documents.

**How it showed.** It was read, and not seen. From Android 10, a caster who takes a call sends silence and stays "on air". On iOS, a reset of the media services leaves a client seated and silent.

**Cause.** The Android library expected a read to fail, as it does up to Android 9. The Swift client watched only for interruptions.

**Fix.** The microphone fails when Android says that it is silenced. The Swift client makes its queue anew after a reset, and has not been compiled. The manual also no longer says that Wi-Fi stays awake with the screen off on Android 14, where no lock does that.

**Cost.** An app must start its microphone again after a call.

**Test.** `MicrophoneTest.aMicrophoneThatACallSilencesEndsAndSaysSo`, under Robolectric. The Swift change has none.
