# A repeated RTP registration left its first `Location` dead

**Found by.** A model-run test that repeated a registration, as a keep-alive job would.

**How it showed.** Deleting the first `Location` gave 404, and the encoder stayed on air.

**Cause.** A repeat made a new session under a new name, and closed the former.

**Fix.** The registration is the session. A repeat gives it a new source with the new token, and gets the same `Location`.

**Cost.** None.

**Test.** `RtpSourceTest.aRepeatedRegistrationIsTheSameOneAndEndsWithIt`.
