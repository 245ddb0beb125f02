# The manual hid that calling off a cue silences a bound source

**Found by** a model-run test of the core on real processes.

**How it showed.** A caster spoke with `?grant=next`. A hand-off to a guest was cued, and then called off by a grant to the caster. The caster got a new grant, and its source, still bound to the old one, was no longer heard.
The manual said that a grant to the holder changes only `stage_revision`.

**Cause.** A cue has already given the guest a grant, and grants only rise, so the floor can only return under a new one. The manual's sentence was written for a room with no cue.

**Fix.** In the manual only. It now says that the holder gets a new grant, and that a bound source must be bound anew. The call's answer has the number.

**Rejected.** Having the relay move the binding, as [the room page](../pages/called-off-cue-closes-the-microphone.md) does for itself. "Only under grant N" is what keeps a forgotten microphone off the air, and a backend that binds by number relies on those words.
A source cannot tell a cue that was called off from a floor that left and came back while it was out of touch.

**Cost.** An app that binds its source must handle this case itself.

**Test.** None is new, since the product did not change.
