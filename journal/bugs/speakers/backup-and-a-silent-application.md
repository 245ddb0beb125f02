# The manual promised a backup for an application that is only silent

**Found by.** A model-run test of clients, which stopped the ffmpeg that fed `speak --live` while a WHIP encoder waited.

**How it showed.** Dead air for all of 15 s. The manual said that an encoder covers for an application "while it is silent".

**Cause.** The wording. That sentence was never released. 0.2.0 promises a takeover only between encoders, and its protocol lets only a source that yields be idle.
An application that sends nothing has usually been muted, and the broker cannot tell that from a hung source. Putting another microphone on air then would be the worse surprise.

**Fix.** The manual says "out of touch", and how to get a backup for a source that may hang. The system is unchanged, so the script that found it still shows the silence.

**Test.** `SpeakerTest.aMutedApplicationKeepsAnEncoderOffTheAirUntilItIsOutOfTouch` holds the system to the new words.
