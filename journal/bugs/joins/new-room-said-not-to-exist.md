# A room that had got 201 was said not to exist

**Found by** a model-run test on real processes, and by its check of clients' histories.

**How it showed.** The registry was cut from all other nodes, but not from the backend, which opened a room. Its caster and listeners ended for good with `NO_SUCH_ROOM`.

**Cause.** A door that had caught up once took its catalog for whole until it heard of a newer version.

**Fix.** Each ping says whether its sender leads the registry, or hears the leader through its sources. A role that does not answers `UNAVAILABLE` for an unknown room, and clients keep trying.
At first a role said so even while it knew itself behind, which a model-run test showed with a registry that was only deaf.
It knows within about a second, and they give `NO_SUCH_ROOM` longer than that.

**Considered.** A creation that waits for the cells would stop with one of them.

**Cost.** A byte in each ping. While the registry is down, a client of a room that really does not exist keeps trying too.

**Test.** `StaleCatalogTest.aRoomThatOnlyACutOffRegistryKnows…`.
