# A roster lacked a phone that came back after its owner had used another device

**Found by** a model-run test of the core, on real processes.

**How it showed.** A phone was offline for 75 s, and its owner looked in from a laptop meanwhile. The phone came back, heard and was listed, but the presence recipe lacked it for good, with no `missed`.

**Cause.** The directory had forgotten the assignment, and made a new one from the phone's ticket. Its event had the ticket's old generation, below the laptop's departure. [Marks were raised](presence-drops-listeners.md) only above departures in other cells.

**Fix.** A new assignment's mark starts at no less than the highest that its cell has forgotten. A fresh join is above that anyway.

**Cost.** Such a listener's event has a higher generation than its seat. Two more small objects are made for each first join; not measured.

**Test.** `PresenceTest.takesInAPhoneThatIsBackAfterItsCellHasForgottenALaterDevice`.
