# Calling off a cue silenced a bound source

**Found by** a model-run test of the core on real processes.

**How it showed.** A caster spoke with `?grant=next`. A hand-off to a guest was cued, and then called off by a grant to the caster. The caster got a new grant, and its source, still bound to the old one, was no longer heard.
Release 0.4.0 did the same, although its manual said that a grant to the holder changes nothing.

**Cause.** A cue has already given the guest a grant, and grants only rise, so the floor can only return under a new one.

**Fix.** Every broker sees each change of a floor. It remembers a holder's grant from the first cue on, and forgets it as soon as the floor is another's, or nobody's, by anything but a cue that has yet to be scheduled (`CalledOffCues`).
It names that grant in the statuses of a voice server's sources, and a binding to it then covers the later ones (`Binding`). A source that connects anew with the old number is told too. `boundTo` keeps that number, since browser clients stop sending if it differs.
Who is admitted, and under which grant, is as it was, so fencing is untouched.

**Rejected.**

- Correcting only the manual, which was done first.
- Giving the old grant back. In a cue's last second the brokers have promised its end, and `expected_grant` relies on numbers that only rise.
- Having the source decide, as [the room page](../pages/called-off-cue-closes-the-microphone.md) does. It cannot tell a called-off cue from a floor that left and came back while it was out of touch.
- Having the voice server remember. It is sent only the floors that it follows, and may skip some.
- Keeping the first grant in the catalog. That would outlast restarts, but changes the records and what old logs replay to.

**Cost.** One table entry at each broker for a room that has had a cue, and a few bytes in those sources' statuses. Applications' statuses are unchanged.
If both of a room's brokers have restarted or taken a whole copy of the catalog since the cue, a source that then connects anew with the old number is not heard, as before. `andOneThatComesBackAfterBothBrokersHaveRestarted` is expected to fail, and passes without the restart.

**Still open.** A cue that is called off in its last second silences the source. The first fix covered that, by counting a cue as called off while the floor was pending.
A model-run test then killed the registry's leader just before the cue's time. The guest spoke for 1.6 s, and the old source was heard after the next grant.
Asking each broker whether it had admitted the guest would cover both, but one that has no lease cannot say. Silence is the safer fault. `alsoIfACueIsCalledOffInItsLastSecond` is an expected failure.

**Test.** `DeclaredSourceTest.aSourceForOneGrantStaysOnAirWhenCuesAreCalledOff`, `soDoesOneThatComesBackElsewhere…` and `butNotIfTheFloorHasLeft…`, and `cue.test.ts` in a browser.
