# A tunnelled speaker kept both lanes on one door

**Found by.** A model-run test that restarted one of two doors, and paused the other half a minute later.

**How it showed.** The room was silent for 5 s, while the speaker reported two lanes.

**Cause.** A tunnel that closed was reopened through the next door that answered, and never moved back.

**Fix.** Once a second, two servers' tunnels that share a door try an unused one. The old tunnel carries on until the new one is open.

**Cost.** One attempt to connect each second while a door is down.

**Test.** `FallbackTest`.
